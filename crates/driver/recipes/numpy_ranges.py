"""Has numpy's `bincount`, `ufunc.at` and assignment by index replay a log of their updates: see numpy_ranges.h.

Each loop gets a copy for that. No profile reaches the copy, so it is never rewritten. An edit that does not match changes nothing.
"""

import re
from pathlib import Path

HEADER = Path("numpy_ranges.h").resolve()

AT = r"""{
    farside_updates updates = {{ip1, is1}, {indxp, isindex}, {value, isb}, shape, n, sizeof *indexed};
    if (farside_log(&updates)) {
        while (farside_replay(&updates)) {
            indxp = updates.indices.start, isindex = updates.indices.stride, n = updates.count;
            value = updates.values.start, isb = updates.values.stride;
            \g<0>
        }
        return 0;
    }
}
\g<0>"""

COUNT = r"""{
    farside_updates updates = {{(char *)\g<table>, 8}, {(char *)numbers, 8}, %s, ans_size, len, 8};
    if (farside_log(&updates)) {
        while (farside_replay(&updates)) {
            numbers = (npy_intp *)updates.indices.start, weights = (double *)updates.values.start, len = updates.count;
            \g<0>
        }
    } else {
        \g<0>
    }
}"""

ASSIGN = r"""\g<0>
#if !@isget@
    {
        farside_updates updates = {{base_ptr, self_stride}, {ind_ptr, ind_stride}, {result_ptr, result_stride}, fancy_dim, itersize, @elsize@};
        if (farside_log(&updates)) {
            while (farside_replay(&updates)) {
                const farside_updates block = updates;
                for (npy_intp at = 0; at < block.count; at++) {
                    char *item = base_ptr + ((npy_intp *)block.indices.start)[at] * self_stride;
                    memcpy(item, block.values.start + at * block.values.stride, @elsize@);
                }
            }
            break;
        }
    }
#endif
"""


def edit(name: str, *edits: tuple[str, str]) -> None:
    path = Path("numpy/_core/src", name)
    text = path.read_text()
    for pattern, replacement in edits:
        text, count = re.subn(pattern, replacement, text, flags=re.DOTALL)
        print(f"{count} edits of {path}")
    path.write_text(f'#include "{HEADER}"\n{text}')


for name in "loops", "loops_arithm_fp.dispatch", "loops_minmax.dispatch":
    edit(f"umath/{name}.c.src", (r"(?<=@type@ \*indexed;\n)    for ?\(i = 0; i < n; i\+\+, indxp \+= isindex, value \+= isb\) \{.*?\n    \}\n", AT))
edit(
    "multiarray/compiled_base.c",
    (r"for \(i = 0; i < len; i\+\+\)\s+(?P<table>ians)\[numbers\[i\]\] \+= 1;", COUNT % "{NULL, 0}"),
    (r"for \(i = 0; i < len; i\+\+\) \{\s+(?P<table>dans)\[numbers\[i\]\] \+= weights\[i\];\s+\}", COUNT % "{(char *)weights, 8}"),
)
edit("multiarray/lowlevel_strided_loops.c.src", (r"    case @elsize@:\n(?=#else\n    default:\n#endif\n        while \(itersize--\))", ASSIGN))
