# Two lost packets lost a living lender, and one failed a pull

**Found by** tests from outside, which dropped chosen packets with nftables. Runs on [separate machines](../scale-questions-for-separate-machines.md) had shown both, with no cause.

**How it showed.** Two packets in a row were dropped on a job's session. The job said `lost lender`, began to repair, and then said `answers again`. Behind full queues that happened with no injected loss.
And when one SYN between two lenders was dropped during a repair, the pull timed out and the job carried the slabs itself: 12 to 19 s, against 3 to 9.

**Cause.** Linux repeats data after 200 and 600 ms, and a SYN after a second. A ping had 400 ms, and a pull's call 800.

**Fix.** While an answer is late the job *knocks* on fresh connections, and a lender that speaks on one is alive. Every blocking call to a lender is joined by further ones after 150, 450 and 1,300 ms, and a pull calls twice.
A repair that writes are waiting for is called off if its lost lender returns. [The design's page](../store-waits-count-bytes.md) has the options.

**Tests.** `a_lender_is_not_lost_when_only_its_session_stands_still`, `a_pull_succeeds_although_its_first_calls_are_lost` and `writes_wait_for_a_repair_whose_lost_lender_has_returned_only_the_second_time`. The first two were seen to fail without the fix. The first did not at first: the old code lost the lender, but had it back before any repair ended. It now counts the losses too. The tests from outside failed before the fix, and pass now.
`a_lender_that_answers_knocks_stays_up_and_one_that_pauses_is_a_suspect_within_the_patience` holds that a pause is noticed as soon as before.

**Cost.** Nothing while answers take under 100 ms. A later one costs a TCP handshake for each quarter of the patience. A path that drops only large packets is noticed 1.2 s later, and lenders that cannot reach each other 0.8 s later.

**What the fix broke.** At first every call dialled again, so an agent kept four connections to a paused lender for each question. `a_silent_lender_is_called_once…` failed for that. Questions wait 3 s, which covers TCP's own repeat, and now dial once.
