# A running job gave up parting its copies for good

**Status:** mended.

- **Found by:** a test from outside of [the fixes for racks](../store-racks-stay-apart.md).
- **How it showed:** a job lay in one rack while a reserved or suspended job filled the other for a minute. After that job's end, up to a third of its heap stayed there, behind its own promises.
- **Cause:** after four failed efforts, it tried again only when the lenders changed. Another job's end is no such change. And it made no effort at all beside a drained lender, even an empty one.
- **Fix:** it never gives up. Its rests double up to 256 s, and begin anew as soon as any slab has been parted. An empty lender that drains holds nothing up.
- **Test:** `tests/bugs/parting-is-given-up-for-good`, which takes minutes; seen to fail without the fix.
- **Cost:** where the racks can never keep the copies apart, one effort every four minutes.
