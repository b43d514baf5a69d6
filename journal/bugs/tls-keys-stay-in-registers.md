# The keys of TLS connections stayed in the threads' registers

- **Found by** a test of TLS from outside, which took the keys from the memory that is meant to have them, and searched a child and a core for each.
- **Showed** as one live key in a forked child, and 4 to 6 of 27 in the core of a job that had rested for 4 s. So [the mend for cores](tls-keys-in-core-dumps.md) was incomplete.
- **Cause.** ring's AES-GCM for VAES keeps the first round key, which is the key, in `ymm9`. It ends with `vzeroupper`, which leaves the lower half, and ordinary code seldom uses that register. Our test searched only memory, and only for whole schedules.
- **Fix.** [Sixteen registers are cleared](../../crates/transport/src/tls/registers.rs) after each record and each handshake. The outside test then found none of 23 keys in either place.
- **Test.** `no_register_keeps_the_key`. Without the fix it failed after sealing 255 bytes.
- **Cost.** Sixteen instructions a record; not timed.
- **Left.** A signal that interrupts the cipher leaves a frame with the key on the stack. Lenders on other processors than x86-64 clear nothing.

## The further registers of AVX-512

- **Found by** a test of that mend from outside, which searched cores for every round key and not only the first.
- **Showed** as four to seven round keys of an open connection in `zmm20` to `zmm24`, in 5 of 11 cores of a resting job; and in none of 13 with glibc's use of AVX-512 switched off.
- **Cause.** A handshake moves its keys by value, which is glibc's `memcpy`. With AVX-512 that uses only registers 16 to 31. We had guessed that only the cipher puts keys in registers, and `fxsave` in our test cannot see those.
- **Fix.** They are cleared after each handshake and renewal. Records move no key, and pay nothing.
- **Test.** `a_key_that_was_moved_stays_in_no_register`. It failed without the fix.
