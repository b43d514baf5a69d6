# The night on 163 machines again, with harder faults

## The questions

One machine cannot answer these: its lenders share one link and 32 cores, and it holds a fifth of the data.
[The first night](night-on-163-machines.md) had the same machines, so the two can be compared.

1. Where does the time go after the work on speed, with one lender killed?
2. Is a lender's 10 GiB repaired within twice what its partners' links allow, where it took 17 s? Does a writer stall for at most 1 s, where it was up to 10.5?
3. Are all answers right, and do all jobs go on, through the first night's faults and four that it did not try: a rack's loss in a cluster that is over 90% full,
   a hot key during a repair, jobs on both sides of a partition, and a rolling restart of all lenders under load?
