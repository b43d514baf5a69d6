# The fast paths stay in LLVM IR, and take their numbers from the ABI

The inline halves of the runtime's calls are about 100 functions of textual IR. They held over 100 numeric offsets into
the ABI's structures, and only two size assertions tied those to the Rust types. The sections' model test ran a copy
written by hand in Rust, so a mistake in the code that ships could be found only by the end-to-end tests. The access slot
had four words that each meant up to five things, and `mask == usize::MAX` meant that another held a Rust pointer.

## The types

`BufferState` is a union with one structure for each kind of buffer, and the runtime's own pointer has a field. What an
access does, how a gather finds its records, when a nest can switch and a slice's flags are enums. `UPDATE`, which meant
one thing in a shared section and another in a fields section, became two variants. The in-order gather's pointer to its
trace moved into the union, so all that a loop reads of a slot now lies in 64 bytes.

Pointers to the runtime's structures are typed pointers. Far addresses and places in buffers are both still `usize`: a
gathered record's place is one or the other, depending on whether it is used in place.

## Rust, or IR

We wrote eight fast paths in `no_std` Rust over the ABI's types (`mapped`, `stream`, `field`, `append`, `gather`, and a
slice's plain load, gathered load and want), compiled them with rustc 1.95, and linked them over the IR's own. Each job was
tuned with one plan and three sets of fast paths. These are static counts over the functions that the Rust changed; nothing was timed.

| Job | Functions | Instructions: numeric IR | IR with names | Rust | Stack operands: IR | Rust |
|---|---|---|---|---|---|---|
| `join` | 11 | 70,201 | 70,201 | 70,785 | 11,906 | 12,015 |
| `rollup` | 7 | 2,956 | 2,956 | 2,798 | 515 | 513 |
| `pagerank` | 3 | 967 | 967 | 968 | 156 | 156 |

With names, every function of all three jobs has the same sequence of opcodes as before. With Rust, ten of `join`'s
functions grew by 8 to 73 instructions and 4 to 16 stack operands, and three of `rollup`'s shrank by 30 to 90. We did not
find out why. So Rust is not worse everywhere, as we had feared, but it is worse in `join`, the slowest job. Two more
things decided it:

- Stable Rust has no `freeze`. Five fast paths need it, because they branch on or prefetch a value that may be poison in the
  original program. So some IR would have stayed in any case.
- `cold_path` gives one fixed weight, and the gathers use 8:1 and 20:1.

The IR is now the crate `fast-paths`. It says `$View.span` or `$slot.log.head`, and `offset_of!` fills those in. An unknown
name stops the build, and a test refuses a numeric offset in a field access.

## The tests run it

`crates/sections/build.rs` compiles that same text with clang, and the tests link the object. The hand-written copy is gone. The
model now also runs the slices' fast paths and the shared cache's inline check, which the copy skipped by always calling the runtime.
It does not run the checks that only strips make, the requests for whole lists, `publish`, or the shared cache's atomics. Those are
left to the differential fuzzer.
