# Naming a line of Python

**The problem.** For a Python job the warning blamed `methodobject.c:553` or `pycore_call.h:92`, read the same at 2x and at 20x, and advised a command that the wheel lacks.

| Way to find the line | Verdict |
|---|---|
| `Py_AddPendingCall` from our sampler | It runs only once the slow call has returned, which may be hours too late. Not built |
| `_Py_DumpTraceback`, as `faulthandler` does | It reads frames that are changing, inside the job, so it can crash the job. Not built |
| Our own tables of CPython's layouts | One for each version. Not built |
| **`py-spy`, as a library in the agent** | Kept. It knows 2.3 to 3.15, and a torn read is only an error. It adds some fifty crates to the command's build, and none to the runtime's |

The agent looks 20 times a second, and only while the job writes `--stats` or seems to thrash. A sampled stack carries its time and thread, and takes the nearest look.
So a step of under 50 ms can be charged to its neighbour. Without a look, the native stack is cut at the interpreter's first frame, so CPython's source is never named.
`farside run` names the agent to Yama, which our kernel lacks; that is untested.

With CPython 3.11.7 and its debug information, at 600 MB in 200 MiB: scipy's PageRank names `scipy_pagerank.py:60 (_cs_matrix.__init__ in scipy)`, and a pandas job
names `read_parquet`, `DataFrame.merge` and `GroupBy.sum`, each with its line.

**The slowdown** is the threads' whole time over their time in the program. Look-ahead counts as the program's, up to five times as much, since a healthy join's cache misses move there.
The report used to blame the lenders when a quarter of the *prefetched* bytes were late, even if those were 4% of the reads. It now compares with all reads.
