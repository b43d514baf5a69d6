# Sweeps and scatters in the night

Larger sends, deep rings for fields, and tiles that follow a sweep through a moving range. The measurements follow.
