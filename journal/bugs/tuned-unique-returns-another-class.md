# Tuned pandas' `unique` returned items of another class

**Status:** mended.

- **Found by:** a test from outside, at b145d9d3.
- **How it showed:** for a column of C `long long` whose keys outgrew the budget, the items were `np.longlong`, where the wheel gives `np.int64`. A JSON encoder then raised `TypeError`.
- **Cause:** the answer was a selection from the input, and so had its dtype. The wheel's has its table's. The training compared only bytes.
- **Fix:** the input is first viewed as the table's type. To view the answer would have left it without its own data.
- **The same kind:** each training's digest now has the answer's class, its dtype's character and its shape and flags, and for numpy and pandas the byte order and metadata. pandas' also has `q` and `Q`.
  Of 1,752 lines, only these two differed. The other answers come from the wheel's own arrays, or are written into the caller's.
- **Test:** that training, which every tuning runs. Its lines `distinct by parts q` and `Q` differed without the fix.
- **Cost:** none.
