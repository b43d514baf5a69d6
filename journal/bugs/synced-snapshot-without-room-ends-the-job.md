# A parent's store ended the job in a full cluster, once its child had synced

**Status:** mended.

- **Found by:** reading, when [the same bug without a sync](no-room-for-a-snapshot-ends-the-job.md) was mended.
- **How it showed:** status 78, 10 s after a parent had begun to overwrite its heap beside a child that had synced. So too if the snapshots did not fit in local memory.
- **Cause:** a line could change on the lenders only after its old bytes had been copied, and a synced snapshot may not leave the lenders.
- **Fix:** the parent's *new* bytes stay local. Its keeper gives up for the time being, says so once, and looks for room every second. Meanwhile nothing writes to the place of a line that lacks its copy:

  | The parent | What happens |
  |---|---|
  | Stores | The line is *stuck*, as if a device held it, and the budget concedes it. Buffers and sectors make their stores in place |
  | Discards pages or lines | That writes nothing. The line remembers that it still owes a copy |
  | Frees lines beside others | Their places are [on loan](../../crates/cache/src/space/loans.rs) to the snapshots |
  | Grows a block | It does not move, so `realloc` copies it or fails |
  | Syncs | That fails with `ENOMEM` after 10 s |

- **Not chosen:**

  | Option | Why not |
  |---|---|
  | Reserve the old bytes at the child's sync, and fail that | Every pool that syncs would need room for its heap twice, although most parents change little |
  | Take only the snapshots without a sync into the guardian | It passes the first reproducer, and not a single child with a large heap |
  | Give the line a new place, and leave the old one to the snapshot | It needs the same room |

- **Tests:** `a_parents_changes_stay_local_if_a_synced_childs_old_bytes_have_no_room` and `a_parent_goes_on_without_room_if_only_one_child_of_several_has_synced` in `forks.rs`. The second's case used to demand the status 78.
- **Cost:** none where there is room. Without it, the parent stands still for 10 s, and for up to 10 s more once stuck lines have filled its budget. Its other lines then have the least cache.
- **What is left:** the job still ends if another thread forks while a large block is being moved, and the room runs out just then. A place on loan goes back at the parent's next large allocation or free.
