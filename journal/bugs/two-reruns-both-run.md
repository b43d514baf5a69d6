# Two reruns that started together could both run

**Status:** mended.

- **How it showed:** two `farside run --name n --replaces n` were started at once. In 3 of 8 tries both stayed, and one was refused its memory or waited for it.
- **Cause:** each listed the jobs before the other had registered.
- **Fix:** a rerun lists them again once it has registered, and also replaces those that etcd got before it. So the later always ends the earlier, and never the reverse.
- **Test:** `of_reruns_that_start_together_one_is_left`.
- **Cost:** one more listing of the jobs, with `--replaces` only.
