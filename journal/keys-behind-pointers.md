# Keys behind pointers, and the C library in a loop

## The problem

We wrote nine short programs of idioms that no benchmark had, and ran them at 160 to 400 MB in 56 to 110 MiB. Six had a phase that did not end in 15 to 30 s.
Each of those was a sort: of indices, references or strings, or of each vertex's list by `qsort`.

**Figures are single runs of one thread, with four lenders on one core of a crowded machine.** Like runs differ by a half. Every run that ended and was compared was right.

## The roofline

Such a sort fetches each key once for each level whose keys do not fit in the ring: about seven levels for 3.6 million indices. At the general tier's mark of 0.4 µs a sector, that is 10 s.
So these sorts are now near that tier's floor, and still far from all-local. Only fewer levels would help: a larger ring, or merging many runs at once.

## What each change gains

Each row has the changes above it.

| Change | Phase | All-local | Without | With |
|---|---|---|---|---|
| A tuned copy of `qsort`, if the comparator follows pointers | 3.6 million indices by score | 0.6 s | stopped after 27 s | 10.6 s |
| A loop that the profile never ran counts as long; and a twin's coin has a state of its own. Not timed apart | Rust's `sort_by_key` of references | 0.4 s | stopped after 32 s | 4.1 s |
| A sign's shift is tossed too; and a recursion's calls outside its loop follow it into the general version. Not timed apart | Rust's `sort_by` of strings | 1.6 s | stopped after 32 s, in a smaller budget | 6.6 s |
| Twins read an external sort's area in place | Not timed by itself | | | |
| A hot function's loops that never ran are governed | `std::stable_sort` of indices | 2.7 s | stopped after 14 s | 3.4 s |
| The copy of `qsort` takes arrays of up to a page too | 1.5 million lists | 1.8 s | a ninth done in 19 s | 12.8 s |
| Copies of up to two sectors make no slow call | The same, side by side | | 12.8 s | 6.5 s |
| `printf`'s strings are copied through sectors | `tests/programs/c_library.c` | | 112,000 faults when stopped | under 49,000 in all |
| `strcpy` is a length and a copy | The same | | 120,000 when stopped | under 49,000 in all |

The coin had gone by the twin's fuel, which is the same after every fork, so a merge's twin moved only one cursor.

## What failed

- **Tossing at every branch after which two cursors may have moved.** A conditional `push_back` is such a branch. An iteration of `dijkstra`'s general version took 0.35 µs, not 0.15. The cursors must now move on opposite sides, and it takes 0.14.
- **The first copy of `qsort` slowed lists that lie side by side,** from 2.0 s to 2.9, as it found each part by a loop. They now take 1.6 and 1.7 s, against 2.0 and 1.9.
- **Fetching a small block that two strands append to,** in case it grows unseen: `locked_lists` took 20.1 s and 48,000 misses, against 20.7 s and 54,000. The trial was not committed.

## Programs that we had not tuned to

They gain nothing. At 400 MiB and side by side, `referral_network` took 12.2, 17.3 and 16.9 s, against 17.4, 19.3 and 17.1 at 168598a5. At 640 MiB it took **23.9 s against 18.8,** and `card_velocity` 23.6 against 22.4.

At 168598a5, with 1,280 MiB, 8% local and two threads, `referral_network` took 4.3x, `card_velocity` 5.5x, `care_pathways` 12x and `bucket_join` 2.0x. Their time is the general tier's own cost, or a plan's rounds.
`care_pathways` fetches 11 sectors for each insert, so a window holds 300 inserts and takes eight rounds.

## The corpus at 168598a5

All 75 programs of the quick record ended, and were right; two had not ended when it was made. Most ran on four lenders, so the record was not renewed. Three had grown much, and were then run beside e301a37:

| Program | e301a37 | Now | |
|---|---|---|---|
| `edge_rank` | 3.6, 3.8 s | 3.5, 3.6 s | **Once it took 11.9 s.** Its plan suddenly slowed, probably for a lost pin; the plan then lost a trial, and was not tried again |
| `dijkstra` | 40 s | 42 s, in another minute | Its bytes vary from 2 to 25 GB with the governor's choices |
| `locked_lists` | 43 s | **stopped at 45 s,** five sixths through its main phase | Twice the misses, most in `realloc` |

## What is left

- A loop whose only far accesses are in the library is unseen by the profile, and still faults.
- rayon's sorts of indices take about 20x, `std::sort` of strings about 20x, and `nth_element` through pointers 50x. Popping a heap of indices takes more, as each pop is a chain.
- A `qsort` of over a page that holds its own keys, or whose comparator is in another file, runs in the library. So do the `_chk` forms of `printf` and `strcpy`.
