# Checking the shortcuts from outside

**The problem.** The checker could not tell whether its load met kept fields, known zeros or appends in flight. Its six lenders are all partners, and it never used `--replaces`.
So it gained [five shorter tours](../tests/checker/README.md#tours). [The verdicts](promise-runs.md) are runs AG to AM.

**Can they fail?** With the tools of 286d7bf, which lack the mechanisms, `kept-fields`, `zero-pages`, `appends-in-flight` and `few-partners` each reported theirs missing; the first three were given 25 s to see it.
No planted bug was tried on them.

## Two first drafts were wrong

Nobody else has reviewed these corrections. Run AI counts only the corrected tours, on the same seeds.

- `few-partners` saw one pair too many, in a run that copied 36 MiB without a fault. A hot slab's extra copies may go to any lender, so partners are counted `--without balancing`. The faults are then made again with it.
- `appends-in-flight` never saw its mechanism in the Rust client, which fills a new table with zeros by faults first. Only the C client must show it; the Rust client makes the same requests under the same faults.

## What broke: requests of over two minutes

All were at df1f1ec, with a dozen clusters or more on five cores.

| Where | What the record shows |
|---|---|
| `bit-flip-during-updates`, `compressible-cells`, `zero-pages`, `agents-paused` | Each time went to a round with `deal`, in an untuned client or under a random plan. These jobs wrote 4 to 8 GB, for a table of 80 MiB |
| Three outside scenarios, with tuned random updates | 131 to over 183 s, with bytes still moving. Each cluster had roughly a tenth of a core. Starvation is likely, and not proven |

One of those jobs' requests, replayed twice without faults, fetched 833 and 929 MiB at e301a37, 1,855 and 2,299 at 286d7bf, and 2,518 and over 3,912 at df1f1ec.
[One cause was mended](bugs/many-cursors-make-tables.md), and the rest is open.

## Not covered

Nothing outside a job shows a suspended strand. A profile of a client in `general-tier` showed the twins' pass running, but its chains are two loads long, apart from one list.
