# `xargs` cut its list at other places in a job

**Status:** mended, but for the margins below.

- **Found by:** a test of scripts from outside, which once saw `xargs -s 2000000` give other output.
- **How it showed:** `seq 1000000 | xargs -s 2000000 sh -c 'echo $#'` made 11 calls in a plain run, and 4 in a job. No argument was lost.
- **Cause:** the kernel allows an `exec` a quarter of the stack's limit in arguments, and `xargs` halves its list at `E2BIG`. Farside raises that limit for each `exec`, to place the libraries,
  so 6 MiB passed. Those could also fill a small stack before `main`. Under a hard limit it was the other way round: our variables took the room of the last 15 arguments.
- **Fix:** the limit is raised only if the lists would fit without that, so the kernel itself refuses the others. A child's `exec` that lacks room only for our variables is made again without them, and that program is local.
- **Test:** `an_exec_has_as_much_room_for_arguments_as_a_stock_one` in `steps.rs`. Its program finds 43,688 words in a plain run, and without the fix found 262,143 and 43,673.
- **Cost:** each `exec` reads its arguments once more.
- **Margins:** the words that the kernel adds for a script's interpreter are not counted, so its list can be that much longer. The first process may not become a local program, so under a hard limit its own `exec` has some 200 bytes less.
  A playground's variables take room like any others.
