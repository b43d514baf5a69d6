# `cancel` missed a step with a `farside run` of its own

**Status:** open.

- **Found by:** a test from outside.
- **How it showed:** that step went on and published after `cancel` or `--replaces` had succeeded.
- **Cause:** an inner job was left out of its parent's signals, as it is out of its budget.
- **Test:** `tests/bugs/cancel-misses-a-nested-run`.
