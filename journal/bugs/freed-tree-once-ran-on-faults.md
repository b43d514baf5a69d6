# General code once took 249,020 page faults in the test of a freed tree

**Status:** open. It has shown once, and its cause is not known.

- **Found by:** `make test`, at a load of 110: `speculation::general_code_is_foreseen_as_it_frees_a_tree`.
- **How it showed:** 249,020 faults and 7,586 misses, in 185 s. Usual are 4,000 and 20,000. The output was right.
- **Test:** that one. Its message now gives the faults and misses of each line, which will say which loop it was.

The program fills a tree of 300,000 nodes, walks it and frees it:

| Loop | Usual faults, misses | Faults with `--without sections` |
|---|---|---|
| Inserts | 4,000, 450 | 890,000 |
| Walk | 0, 400 to 3,900 | 202,000 |
| Freeing | 0, 19,000 to 25,000 | Not run to its end. It visits each node once, as the walk does |

So the figures fit one pass over the nodes by faults, and the missing misses point to the freeing. That is an inference.

| Guess | Trial | Outcome |
|---|---|---|
| The inserts never left their original version | The table above | No: that takes 890,000 faults. They may have left it late |
| A tuning on crowded cores gave another plan | 35 tunings, on crowded cores | All had the same loops and remarks |
| A pause upsets a governor, or a line's wait before it is shared again | About 50 runs on crowded cores, most with the job or a lender stopped for 5 to 120 ms several times a second; half as if there were 32 cores | At most 5,198 faults |
| The rest of the process left the sectors no room | 5, 7 and 9 MiB more of global variables, until the budget was exceeded | At most 4,936 faults |
| Slow lenders | Latencies of 0.5 and 2 ms | At most 4,582 faults. But the misses fell to 18,759 and 13,159, so a slow network might explain the 7,586 too |

Not tried: a machine that is short of memory, and 32 real cores.
