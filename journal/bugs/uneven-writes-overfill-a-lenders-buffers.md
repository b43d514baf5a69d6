# Writes of uneven lengths overfilled a lender's buffers

**Found by** [the soak's writers](../../tests/networks/writers), with TLS.

**How it showed.** With ten jobs, lenders dropped 2 to 44 connections in six runs of nine, and 122 with twenty jobs. No answer was wrong.

**Cause.** Buffers come in powers of two. The limit of all buffers counted their sizes, and the intake only the frames' lengths.
At the drops that were logged, about 94 writes of 96 MiB held 127 MiB, and readers held nothing. So the lender closed half-received writes. Two guesses by reading, silent flows and readers' buffers, were wrong.

**Fix.** Both count a buffer's size. With it, runs of 10, 14 and 20 jobs on four cores dropped nothing and lost no lender, at 57 to 58 MiB/s. [Forty jobs fail for another reason](../lender-write-storms.md#forty-jobs).

**Test.** `no_write_is_dropped_in_a_storm_of_writes_of_just_over_half_a_line` fails without the fix.

**Cost.** A worker begins to postpone writes when their buffers take 96 MiB, which is after 48 MiB of frames at the worst.
