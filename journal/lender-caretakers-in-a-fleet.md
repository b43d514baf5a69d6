# Caretakers in a large fleet

## The problem

While a job was silent, each lender that held something of it asked *every* lender for its stock, in every round, with a new thread and a new connection for each.
A study of failures at 902e5cdf saw 400 connections a second for one suspended job on 120 lenders, and a repair that took 11 s, since the rest between rounds grew with the cluster. Its run with 1,000 lenders used up the machine's 32,768 process ids.
Every command and agent that asked all lenders also started a thread for each.

## Options

| Option | Against it |
|---|---|
| Ask only the partners | A full cluster pairs any two lenders, and a standby is often no partner. A caretaker would clone slabs that are whole, with room that was promised to others. |
| Ask the partners, and a few others in rotation | Nothing may be done until the rotation is complete. |
| Lenders learn of each other from who calls about a job | A second protocol, and the first round would still see too little. |
| Do the rounds on the workers' event loops | No thread at all, but a second, non-blocking client for handshakes, TLS and bridges. |
| **Watch a circle, and ask all before doing anything** | Trouble costs one round more. |

Only the last was built. The planner is unchanged, and still acts only on the answers of all, so [its argument](lender-caretakers.md) holds as it did.

The *circle* is a lender's partners, the lenders that its promises name, and those with which the job has said that it shares slabs. The job already had a command for that, for making room; now it sends that whenever it changes.
One further lender is drawn for each round, in case the whole circle has missed a release. A round that would order anything, or that misses a copy or a standby, orders nothing, and is followed at once by one that asks all.

Connections within the circle are kept. A round has at most 12 threads, the search for bridges 12, and any other question to all lenders 64.

## Figures

120 lenders and ten suspended jobs of 32 MiB, on 16 crowded cores, one run each. Idle, the lenders have 960 threads.

| | Before | After |
|---|---|---|
| Lenders' threads at the peak | 5,786 | 1,140 |
| Connections a second, in the first 6 s | 2,724 | 270 |
| And in the next 8 s | 0, as all rested | 80 |
| Lenders' cores, in those two times | 1.93, 0.38 | 0.66, 0.59 |
| A crash is repaired after | 4.9 s | 2.2 s |

The watch is not cheaper in processor time at this size: it looks every 1-2 s, where a round came every 12 s.

## Wrong guesses

- The simulator's first test demanded that hardly any round ask all, and 9% did. Its network loses one question in forty, and a sharer that is silent *is* trouble. The rest came from jobs that were suspended in the middle of a move. Without those two, none does.

## What is left

- The full size has [a page of its own](fleet-a-thousand-lenders.md).
- A slab that can get no standby keeps its caretaker asking all, at the old rate of ten lenders a second.
