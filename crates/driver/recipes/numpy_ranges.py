"""Has numpy's `bincount` and `ufunc.at` replay a log of their updates: see numpy_ranges.h.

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
