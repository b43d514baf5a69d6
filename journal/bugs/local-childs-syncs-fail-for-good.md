# A local child's syncs failed for ever after two lenders had crashed

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `EIO` on a healthy cluster, although all of the heap was local. An outage gave `ENOMEM`.
- **Cause:** the agent kept the copy's slabs from sync to sync, and never replaced a lost one.
- **Fix:** those slabs are expendable. Any sync gives up the lost ones, of all children, and is then made again. A refusal for lack of lenders is `EIO`.
- **Test:** the local step in `a_copy_of_local_memory_is_made_again…`, in `syncs.rs`.
- **Cost:** none.
