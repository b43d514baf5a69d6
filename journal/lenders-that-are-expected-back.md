# Lenders that are expected back

An allocation that needs the room of restarting lenders should wait, and one that needs lenders which have gone for good should be refused. Three patches had each bred a new bug:
[a refusal between turns](bugs/allocation-is-refused-while-lenders-take-turns.md), [a wait without end](bugs/allocation-waits-for-lenders-that-never-return.md), and then
[a refusal in each new process](bugs/new-step-is-refused-while-lenders-restart.md) and [one before the lenders' own timeout](bugs/allocation-gives-up-before-the-stop-timeout.md).
The last two had one cause: each process guessed the times from what it had happened to see.

## The rule

A lender that was told to stop is expected back until two minutes after it has left, or else after its `--stop-timeout`. Each time is kept by the one party that knows it.

| The lender | Who keeps the time | How a process learns it |
|---|---|---|
| still runs | The lender | Each answer says whether it is stopping, and whether it is overdue |
| has left | The job's agent, from when it first heard | With its settings, and by an event |

The agent hears of it from a note that the lender leaves in etcd, or from the foremost process, which serves a job that is cut off from etcd. It notes each lender once.
Every wait ends: a lender is overdue for good, and a departure runs out. Only a successor's arrival prolongs it, and each stopped lender has one.

The queue keeps its own, documented times, as a job that has not started can be submitted again. It now [judges a waiting job as it does a new one](bugs/queued-job-ends-with-78-during-a-reboot.md).

## Options

None but the chosen one was built.

| Option | Against it |
|---|---|
| Hand a process's own observations to the next | Between two steps no store runs. And an empty lender leaves before any answer says that it is stopping |
| Use the queue's notes of departures | Only empty lenders write those, and they lie outside the keys that an agent watches. Each job would need a further watch |
| Take "listed as draining, with no capacity" for a stop | A lender whose machine is short of memory looks the same, and an empty one never lists itself so |
| Put the time of leaving in the note | It would compare two machines' clocks |
| Tell a process how much time is left | A worker gets its settings at its fork, and may wake an hour later. So it gets the time of day, of its own machine |
| Expect a lender that stays only until its timeout | If one of two leaves then and the other stays for a last copy, only one would be expected, and one lender is not waited for |

A wrong first form: the agent never noted a lender twice. But a draining lender that falls silent for a moment seems to have left, and its time could have run out before it did. Such a note is now dropped when it answers again.

A second: the wait ended as soon as the last successor answered. One run of six on real processes was then refused at that very moment. The successors did not hold the reservation yet, so a new process, which had never seen the old holds,
took it for one on two lenders, which needs no room for repair and is too small. A successor now counts once it is listed, and has been known for 5 s.
`a_waiting_allocation_is_not_refused_before_the_successors_hold_its_reservation` shows it in the simulator.

## Cost

Nothing while no lender stops, but for one flag in each answer. A lender writes one more key as it leaves. Beside lenders that stay for good, the first refusal comes after `--stop-timeout` and two minutes:
200 s by default, where it was 120 s. Later steps no longer wait two minutes each. After two or more empty lenders have been retired, a running job's refusals are put off for two minutes, as they were for lenders that had to drain.

## Not covered

A lender that is killed during its drain leaves no note, nor does one that cannot reach etcd. If no process of the job uses the lenders just then, it counts as crashed.
