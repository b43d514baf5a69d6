# Five programs' first runs

Programs that Farside was improved on say little of the next user's. So [these five](../bench/second-runs/README.md) were written without reading the pass, and were kept from those who changed it.
