# Sorts and calls on text are the library's again

**Problem.** A test from outside found ten programs that could tell our stand-ins for `qsort`, the stable sorts, `strcpy` and the printing functions from the library's own.
Each stand-in gave the right value for a clean input. They differed in the order of comparisons, in addresses, in wrapped functions, and in pinned or protected pages.

| Option | Verdict |
|---|---|
| A test for each way of telling | Four earlier fixes had gone that way, and ten more cases followed. Not tried again |
| Keep the external merge sort where the comparator is proved to be a pure order on integers | A signal's handler, a write barrier or a pinned page still sees it, whatever the comparator does |
| Delete them | Chosen |

**What went.** The runtime's `qsort`; its copy in tuned programs; the prologue of `std::stable_sort` and Rust's `sort`, with the external merge sort; `strcpy` and `strncpy` as a length and a copy;
and the copies of far text for `printf` and its kin, `puts`, `sscanf`, `strcat`, `strdup` and `<<`. The last commit that has them is 1a2f8d8f. [sorts](sorts.md) has what they gained.

**What stays.** Copies of far text go only to functions that take no lock, allocate nothing and call none of the program's code: `strlen`, `strcmp`, `strtol` and their like.
The stand-ins for libstdc++'s containers stay, unless the link wraps a function that they replace or call.

**Cost.** [The costs of the fixes](cost-of-the-fixes.md) has the times. A program with a stable sort or a `qsort` that 1a2f8d8f has tuned must be tuned again.
