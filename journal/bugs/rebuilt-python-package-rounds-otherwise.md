# A rebuilt Python package computed other bits than its wheel

**Status:** mended.

- **Found by:** tests from outside. igraph's case was found by looking for the same mistake.
- **How it showed:** an extension that GCC had built with `-ffast-math` summed to 527053.375, and tuned to 527113.0625. scipy's sparse products, and six of igraph's functions, gave NaNs with other bits.
- **Cause:** clang's build took the place of the whole extension. Compilers reorder what they may, and of two NaNs an instruction yields its first operand.
- **Fix:** a package without a recipe is no longer rebuilt. It is tuned if it was installed with `farside-cc`, and else left alone. So is igraph.
  The other recipes [leave to the wheel all arithmetic that two compilers can do differently](../driver-python-exactness.md), where the rejected fixes are too.
- **Test:** `a_package_whose_build_cannot_be_repeated_is_left_alone` in `tuned_packages.rs`. Each training now compares the bits of NaNs. scipy's fails with the old build; numpy's and pandas' old builds happened to pass before they were tuned.
- **Cost:** igraph thrashes on a graph beyond the budget. A sparse product reads its output twice more, and runs again, untuned, if that has a NaN.
