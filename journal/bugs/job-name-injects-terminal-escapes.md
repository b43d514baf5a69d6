# `farside status` printed the control codes in a job's name

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a name with `ESC ] 52` and `ESC [ 8 m` reached the operator's terminal.
- **Cause:** text from etcd was printed as it came. The rule: text that someone else chose is made harmless where it comes in.
- **Fix:** `directory` escapes names, owners, programs, hosts, the giver of a cancellation and etcd's own error messages as it reads them,
  and cuts them to 256 characters (`crates/directory/src/text.rs`). That covers control characters and the marks that reverse text.
- **Test:** `no_text_comes_out_that_could_steer_a_terminal` in `crates/directory/tests/etcd.rs`; seen to fail without the fix.
- **Cost:** `status --json` shows such a name escaped too. Two hosts or owners that differ only after 256 characters count as one.
- **Attempts to break it:** A second engineer tried escapes in a name, an owner and etcd's keys, against `status`, `cancel`, `doctor` and `quota`;
  found nothing.
