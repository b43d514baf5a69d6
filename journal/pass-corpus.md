# The corpus programs that depend on scouts

None of these six is known to meet the 3x mark. They were run on 16 cores at a load of 70 to 250, where a round trip took a millisecond or
more, so the counts below mean something and the times little. Their slowdowns on a quiet machine have not been measured here.
For what became of the first three, see [fourteen more programs](generality-fourteen-more.md).

| Program | State | What is in the way |
|---|---|---|
| `chained_join` | Its buckets are 5.9% of its peak, just more than residents could have, so its build thrashed. An object whose loop cannot buffer may now take 86% of the budget; the build at 4 GiB then took 14.5 s, against 17.6 s all local. The probe has a scout, and did not finish in the 80 s that it was given. | A round for each link of the longest chain, in each chunk of 2,048 rows. |
| `asof_join` | Right answer at 300 MB, with 503 misses in 3.1 million binary searches. | Thirteen rounds for each chunk of 512 rows. The next chunk goes to another thread, so look-ahead cannot run on. The scout alone took 1.3 µs of CPU a row. |
| `mutual_friends` | Thrashed while some of its loads were tiles on the arena that it gathers from. They now join the gather: right answer at 500 MB, with 230 misses. | A merge alternates between two lines, and its scout asks the runtime for each element: that was 29% of all CPU samples. A view of each access's last line would spare it. |
| `group_by` | Its updates are a random tile that cannot be resident. Did not finish in 25 s at 600 MB. | A lock round each random update. |
| `user_visits` | Its updates are a random tile that cannot be resident. Did not finish in 25 s at 600 MB. | A `realloc` of a random small block in 18% of iterations. |
| `url_counts` | Its updates are a random tile that cannot be resident. Did not finish in 25 s at 600 MB. | Its hash is computed inside libstdc++, and it walks a list of millions of nodes. |

The last three need something that private buffers cannot be: small lines that all threads share, and that atomics and locks can work on.
Those are [slivers](cache-slivers.md).
