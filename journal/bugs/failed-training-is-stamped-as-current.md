# A folder of tuned packages was up to date for good after one failed training

**Status:** mended.

- **Found by:** a lead from outside, which the test below confirmed.
- **How it showed:** of two packages, one's training failed once in the last comparison, as it would if it were killed for want of memory. That package was left out with a warning. Each later `farside tune --packages` said "is up to date", so jobs used its wheel for good.
- **Cause:** the stamp was a hash of the packages that had been built, and not of those that were published.
- **Fix:** a folder gets no stamp if the comparison has left a package out.
- **Test:** `a_package_whose_training_has_failed_once_is_tried_again`, which failed without the fix.
- **Cost:** if a package fails its comparison every time, each tuning does all its work again, and repeats the warning. One run cannot tell that from chance.
