# Stragglers ride, and come with windows

**Problem.** On 120 lenders with TLS, `join`'s probe makes 1.5 to 2.1 million sends, and by estimate half of them are for the last 3% of its records.
