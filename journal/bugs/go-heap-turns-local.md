# Go 1.26's heap turned local

**Status:** mended.

- **Found by:** a test of stock programs from outside, at 1a2f8d8f.
- **How it showed:** in most runs a job took up to 342 MiB in a budget of 128, and said that its program insisted on addresses.
- **Cause:** Go randomises its hints, and two random bits overlap those that it counts in. So in three runs of four it names an address two or four times.
- **Fix:** a reservation insists only at its fifth try in a row. Go 1.26.3 then kept its budget in 4 runs of 4.
- **Test:** `a_program_that_only_suggests_an_address…` in `stand_ins.rs`; seen to fail without the fix.
- **Cost:** a program that tries one reservation only two to four times no longer gets its address.
