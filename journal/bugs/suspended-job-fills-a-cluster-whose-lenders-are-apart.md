# Where lenders could not call each other, a suspended job's copies filled the cluster

**Status:** mended.

- **Found by:** a test from outside, at b145d9d3.
- **How it showed:** a firewall kept 44 healthy lenders from calling each other. A job that used 46% of them was suspended; its agent ran. Within 20 s they were over 90% full of needless copies, and a second job that fitted was refused. Twelve lenders did not show it.
- **Cause:** a caretaker takes a lender that it does not reach for lost, and copies its slabs again. By reading, three things hid healthy lenders from it:
  - An agent hung up beyond 64 bridges, just as it does if the lender is dead. Each caretaker visits twelve lenders at once.
  - Every visit over a bridge was followed by a search, which doubled the agent's load, and which forgot the bridge if it was turned away.
  - Only twelve searches run at a time. So the first rounds saw some lenders, which could take copies, and not the others, which had them.
- **Fix:** a busy agent says so, and is called again until it has a place. After a good visit only the direct way is tried. And a question that fails is at once asked directly, and over an agent that works for other lenders.
- **Tests:** `a_caller_can_tell_a_busy_agent_from_a_lost_lender`; on real processes, `tests/bugs/suspended-job-fills-a-cluster-whose-lenders-are-apart`. There the lenders' use now stays at 644 MiB of 1,408 throughout. The three parts were not measured apart.
- **Cost:** none where lenders reach each other. Where they do not, a round takes as long as the agent needs, and a dead lender costs it up to two more calls.

| Option | Against it |
|---|---|
| Queue callers at the agent | Each takes one of its descriptors, and the caller's patience runs out in the queue just the same |
| Drop a round in which the agent was busy | In a large cluster no round would ever be whole, so no crash would be repaired |
