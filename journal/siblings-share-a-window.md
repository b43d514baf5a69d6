# Siblings whose snapshots agree share one window

## The problem

A forked child reads its parent's far memory through a *window*, a file in memory. Each had its own. So a pool that looks things up in one table held it once for each child.
At b145d9d3 four children of numpy thereby exceeded a budget of 320 MiB by over 200, and eight crawled. [With the windows under the budget](bugs/idle-parent-keeps-its-readers-windows-small.md), four took three times as long, and still exceeded it.
No division of the budget can mend both, as four copies do not fit.

## The design

- At its fork a child offers an empty file. The guardian answers with that, or with the file of a sibling whose snapshot *agrees*: it has the same version of every line. That is one more round trip for each fork.
- The rest was there, since a child already shared its window with its own descendants: the mappings are private, and the guardian alone fills the file and maps its pages.
- A shared window may hold what its forks' own windows would have held: for each, what was fetched for it, up to its allowance.
- A starved window may also take what the others leave of one lone fork's allowance. That is for a child whose snapshot agrees with none.
- A repeated fetch counts as 256 KiB, whatever its size. So a window that is read at random is starved after half a round of refetching, and one that is swept after four, as before.
- A sweep through what a sibling has fetched gets up to 256 KiB for each fault.

| Option | Verdict |
|---|---|
| One window for all siblings, in which a line has one version at a time | Two children with other versions of a line would take it from each other for ever |
| Share whenever no line has two versions | More pools would share. But a line that one snapshot lacks may be zeros there, and a child that has given up its rights could map what its parent wrote later |
| A second window for the lines that differ | Shares in every case. It needs a list of lines in the child's first moments, when that cannot allocate. Not built |
| A shared window has 24 MiB at least, and not that for each fork | Sixteen that sweep would fit in less. Sixteen that each sort a slice of 20 MiB would starve anew for each task. Not built |

**Wrong guesses.** That all of a pool's snapshots agree: if the first fork is what makes the heap page, the pool has had two windows in every run. One child then crawled in its sixteenth, and its pool with it, until starved windows could take more.
And that the second fork's own evictions cause that, so that some slack would help: later forks of a pool evict nothing.

## Results

numpy's `Pool(N)` beside a table of 400 MiB, with TLS. Seconds, and the peak of the proportional sizes in MiB. Single runs on four cores of a crowded machine, so a difference of under a half means little.
"Before" is 9f495ad4 in 320 MiB, and b145d9d3 in 1,000. A dash is a run that had not ended after 8 to 12 s.

| Each child | Budget | N | Before | Now |
|---|---|---|---|---|
| Reads the same 64 MiB at random | 320 | 2 | 0.9, 429 | 0.5, 291 |
| | | 4 | 1.2, 545 | 0.5, 295 |
| | | 8 | –, 668 | 0.6, 290 |
| | | 16 | –, 784 | 1.2, 336 |
| | 1,000 | 16 | –, 1,555 | 1.8, 663 |
| The same, as a worker with 12 MiB of its own | 320 | 4 | –, 307 | 0.9, 288 |
| | 1,000 | 8 | –, 698 | 2.2, 563 |
| Sums all of the table | 320 | 8 | 3.5, 660 | 2.2, 345 |
| Sums its part twice | 320 | 2 | 1.1, 593 | 1.6, 291 |
| | | 8 | 1.0, 610 | 1.2, 375 |
| Reads 64 MiB of its own part at random | 320 | 4 | 0.8, 542 | 1.5, 358; 4.8 before small fetches counted more |
| | 1,000 | 4 | 1.0, 580 | 0.9, 590 |
| Rewrites its part | 320 | 4 | 2.3, 368 | 1.9, 287 |
| | | 16 | 1.5, 621 | 1.7, 594 |

## What it costs

A fork compares its listing, 16 bytes for each line, with those of the living windows.
A worker counts all of the window that it has mapped in its own size. The agent takes off what is counted twice, but later, and only until the caches have half of the budget.

## What is left

Children that read different parts hold each, and at least 24 MiB if they have read that much. If those do not fit, the job exceeds its budget and says so.
