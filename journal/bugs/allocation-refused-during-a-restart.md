# A small allocation was refused while a lender restarted

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** once, in an outside check of 7f4d0a7, 2 MiB were refused just as a lender restarted after SIGTERM, with room to spare. That run could not be repeated. So the
  simulator got a story of restarts whose news comes late, beside jobs that allocate all the time. It was refused in 44 of 1,000 seeds.
- **Cause:** three races. A lender that was giving its memory back refused all, while the job's list still showed it as whole; so it was neither usable nor lost. That fits the first report.
  Two jobs that read the same books asked for the same room, and after four such refusals the loser took the lender for faulty. And slabs that another job was moving counted with three copies,
  so the cluster seemed full. The rule: nothing is refused on evidence that is about to change.
- **Fix:** a lender's answers say that it is shrinking, and the job believes them over its list, also without etcd. A lender is passed over only after 32 refusals. A close refusal needs two looks at the books that agree.
- **Test:** `nothing_is_refused_while_lenders_restart` in the store's simulator; seen to fail without the fix. The last two races show in about one seed of 1,000, so only in the soak.
- **Cost:** a close refusal takes a quarter of a second longer, and up to 10 s while other jobs keep allocating.
- **Attempts to break it:** a tester's notes: three jobs freed and allocated 3,163 arrays on six lenders through 40 restarts by SIGTERM, SIGINT and SIGKILL. None was
  refused.
