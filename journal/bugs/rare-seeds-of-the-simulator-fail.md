# Rare seeds of the simulator fail

**Status:** open.

- **Found by:** the simulator's first 84,000 seeds, at 1bbe475d, in shares of 2,000. A failure ends its share, whose later stories then did not run.
- **Test:** `tests/bugs/rare-seeds-of-the-simulator-fail`, expected to fail.

None of the 17 is a lost write or a wrong read.

| Complaint | Seeds |
|---|---|
| A repair does not come, in the story `partly cut off` | 33209 |
| After a suspension, a lender keeps a copy that nobody owns | 14028, 38492, 52764, 62216, 70240 |
| The room for repair is lacking, or does not return | 37110, 41342, 44230, 46052, 48988, 54638, 82087 |
| A drain does not end | 42956, 60096, 77552 |
| A healthy lender is found slow | 22695 |

Only the last has a likely cause: the wait for a slow lender that has just died is cut short, so that its partner's stands out.
