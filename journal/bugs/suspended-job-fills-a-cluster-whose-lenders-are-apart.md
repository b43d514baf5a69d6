# Where lenders cannot call each other, a suspended job's copies fill the cluster

**Status:** open. Its reproducer is `tests/bugs/suspended-job-fills-a-cluster-whose-lenders-are-apart`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** "Nothing is refused while there is room" (promise 5). Lenders that are apart "go through any job's agent" (docs/operating/cluster.md).

**How it shows.** A firewall keeps 44 healthy lenders from calling each other. A job that uses 46% of them is suspended; its agent runs. Within 20 s they are over 90% full of needless copies, and a second job that fits is refused. 2 of 2. Twelve lenders did not show it.

**Who meets it.** Large clusters with such a firewall, and few agents.

**Cause** (*inferred*). Each caretaker visits twelve lenders at once (`crates/lender/src/repair/rounds.rs:28`), and an agent hangs up beyond 64 callers (`crates/cluster/src/bridge.rs:22`). A caretaker takes the unreached copy for lost, and orders a repair (`crates/lender/src/caretaker/slab.rs:240`), which may take promised room. Dropping one needs two others in sight.

**A fix of the kind.** Queue callers at the agent, and take a busy bridge for no evidence of a loss.

**At 902e5cdf.** Shows.
