# Lenders that kept shedding connections could end a job

**Status:** mended.

- **Found by:** reading; the simulator then showed it on 47 of 50 seeds.
- **How it showed:** with a timeout of one second, requests failed as unreachable while crowded lenders closed each connection before it had answered.
- **Cause:** a job could only guess from other replies whether a connection was shed or its path was bad.
- **Fix:** a lender counts what it sheds for want of buffers or descriptors, and says so in every answer. For two seconds after that count has grown, lost connections to it are not held against a request.
- **Test:** the simulator's `nor_are_those_that_shed_every_connection…`; seen to fail without the fix. It was not shown with real processes.
- **Cost:** a path that resets large requests is not blamed while its lender is also shedding.
