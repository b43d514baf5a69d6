# A refused repair outdated the lenders' clones, for ever

**Status:** mended.

- **Found by:** the simulator's seed 33209, in the story `partly cut off`. Two slabs passed epoch 950, and never counted as repaired.
- **Cause, from a trace:** the job reached its last copy and one other lender, whose free memory was promised against the same loss. That lender refused the pull, so the job
  [entrusted](job-that-reaches-one-lender-gets-no-repair.md) the copy to the caretakers. At the next review, a second later, it forgot the refusal and tried again, in a new epoch.
  Caretakers and `farside status` count only the newest epoch. So every clone that took over a second was outdated before it was complete, and was dropped and ordered again.
- **What it cost:** endless copying, and drains and restarts that waited for a repair. The outdated clones were no older than the slab's floor, so the job could still have used one.
- **The first guess** was that repairs fence each other, and that a clone which advances should be left to finish. But the job cannot see a clone on a lender that it does not reach, and the fence stopped none.
- **Fix:** a change that its target refuses has used nothing of its epoch: no write, no copy, no pull that could answer late. So a repair that follows goes on in that epoch.
  The source may be frozen in it, so one more fence follows a repair that succeeds in that way.
- **Rejected:**

  | Option | Why not |
  |---|---|
  | Remember the refusal while the copy is entrusted | The job cannot see that a promise has ended, and caretakers may not reach that lender |
  | Wait twice as long before each try | Each try still outdates a finished clone, and room that comes free is found late |
  | Order the pull before the fence, and take the epoch back if it is refused | Reads would have carried an epoch that the frozen source does not vouch for |
  | Go on in the same epoch after any failure | A carried piece of the last try could be delivered out of turn, and complete a copy with holes |
  | Tell caretakers and `farside status` the floor | It changes the rule by which copies are dropped, for a case that one flag removes |

- **Test:** `a_repair_that_is_refused_again_and_again_lets_the_lenders_clone_finish`. Without the fix, 10 of its 10 seeds wait in vain for the repair.
  Its first form let the refusing lender take a caretaker's clone, which claims room against another loss than the job does. That ended the loop by luck, after minutes.
