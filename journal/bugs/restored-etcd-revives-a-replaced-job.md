# A restored etcd revived a replaced job

**Status:** open.

- **Found by:** a test from outside.
- **How it showed:** a suspended script was replaced, etcd was restored, and the script woke and published beside its rerun.
- **Cause:** only etcd had the order, the notice of the exit and the rerun's note. Lenders [wrote orders back](restored-etcd-forgets-a-cancellation.md) only for jobs that they still had.
- **Test:** `tests/bugs/restored-etcd-revives-a-replaced-job`.
