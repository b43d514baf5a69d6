"""Edits pandas' source so that the wheel's own functions do whatever arithmetic two compilers can do differently, and whatever fits locally.

`hashtable` and `join` return no number that they have computed. Of `algos` and `groupby`, only the functions named here are used as rebuilt.
"""

import re
from pathlib import Path

LIBS = Path("pandas/_libs")
# These move, compare and count.
MOVES = r"take_\w+|groupsort_indexer|group_(\w+_indexer|any_all|idxmin_idxmax|cum(min|max))"
# These only hand their groups to the wheel's.
REDUCTIONS = "group_(?:sum|prod|mean|var|min|max|last|nth)"

LOAD_WHEEL = """

cdef object load_wheel(rebuilt):
    import re
    from importlib.machinery import PathFinder
    from importlib.util import module_from_spec
    from sys import modules
    spec = PathFinder.find_spec(__name__, modules["pandas._libs"].__path__)
    module = module_from_spec(spec)
    spec.loader.exec_module(module)
    for name, value in vars(module).items():
        if getattr(value, "__module__", None) == __name__ and not re.fullmatch(rebuilt, name):
            globals()[name] = value
    return module


cdef object wheel = load_wheel({rebuilt!r})
"""

# In the templates of `hashtable`: where a function's body begins, when something else may serve it, and what.
OFFERS = {
    "func": {
        r"cpdef duplicated\(.*?\):": ("mask is None", "duplicated_by_wheel(values, keep)"),
        r"cpdef value_count\(.*?\):": ("mask is None", "counts_by_wheel(values, dropna)"),
        r"cpdef ismember\(.*?\):": ("True", "members_by_wheel(arr, values)"),
    },
    "class": {
        r'def unique\(self, const \{\{dtype.*?""".*?"""': (
            "mask is None and not return_inverse and is_only_use(values.base, 'pandas.core.algorithms', 'unique_with_mask')",
            "unique_by_wheel(self, values.base)",
        ),
        r'def factorize\(self, const \{\{dtype.*?""".*?"""': (
            "mask is None and is_only_use(values.base, 'pandas.core.algorithms', 'factorize_array')",
            "factorize_by_wheel(self, values.base, na_value, ignore_na)",
        ),
        r"def get_labels_groupby\(.*?VectorData \*ud": (
            "is_only_use(values.base, 'pandas.core.sorting', 'compress_group_index')",
            "groups_by_wheel(values.base)",
        ),
    },
}
# A method's own table is still empty. It gives its room to the wheel's, which does not check that it has any.
SHRINK_TABLE = "kh_resize_{{dtype}}(self.table, 0)"

# Every use of a merge's `Factorizer` goes to its stand-in, if it has one.
FACTORIZER = """
    cdef object stand_in

    def __getattribute__(self, name):
        return object.__getattribute__(self, name) if self.stand_in is None else getattr(self.stand_in, name)

    def __cinit__(self, size_hint: int, uses_mask: bool = False):
        self.stand_in = merge_keys_for(self, size_hint, uses_mask)
"""

# For each kind of `take`: the bytes that it reads at random.
TAKEN_BYTES = {
    "1d": "values.shape[0] * abs(values.strides[0])",
    "2d_axis0": "max(values.shape[0] * abs(values.strides[0]), values.shape[1] * abs(values.strides[1]))",
    "2d_axis1": "values.shape[1] * abs(values.strides[1])",
}
OFFER_TAKE = """
    {{{{if c_type_in != "object" and c_type_out != "object"}}}}
    if indexer is not None and len(indexer) and farside_faults_serve({table_bytes}, <intptr_t *>&indexer[0], indexer.strides[0], len(indexer)):
        return wheel.take_{kind}_{{{{name}}}}_{{{{dest}}}}({arguments})
    {{{{endif}}}}
"""
DECLARE_FAULTS_SERVE = """
from libc.stdint cimport intptr_t

cdef extern from "room.h":
    bint farside_faults_serve(size_t table_bytes, const intptr_t *rows, Py_ssize_t stride, size_t count)
"""


def hand_over(function: re.Match[str]) -> str:
    """Keeps a function's signature and documentation, and replaces its body."""
    arguments = ", ".join(f"{name!r}: {name}" for name in re.findall(r"(\w+)(?:=\S+)?,\n", function["parameters"]))
    return f"{function['head']}    reduce_by_wheel(wheel.{function['name']}, {{{arguments}}}, False)\n\n"


groupby, dealing = LIBS / "groupby.pyx", Path("pandas_dealing.pxi").read_text()
head = rf'\ndef (?P<name>{REDUCTIONS})\((?P<parameters>[^)]*)\) -> None:\n(?:    """.*?"""\n)?'
text, count = re.subn(rf"(?s)(?P<head>{head}).*?(?=\n\S|\Z)", hand_over, groupby.read_text())
assert count == 8
load_wheel = LOAD_WHEEL.format(rebuilt=f"_.*|{MOVES}|{REDUCTIONS}")
groupby.write_text("\n".join([text, dealing, Path("pandas_groups.pxi").read_text(), load_wheel]))
with (LIBS / "algos.pyx").open("a") as algos:
    algos.write(DECLARE_FAULTS_SERVE + load_wheel)

takes = LIBS / "algos_take_helper.pxi.in"
text = takes.read_text()
arguments = "values, indexer, out, fill_value" + ", allow_fill" * ("allow_fill" in text)
for kind, table_bytes in TAKEN_BYTES.items():
    offer = OFFER_TAKE.format(kind=kind, table_bytes=table_bytes, arguments=arguments)
    text, count = re.subn(rf"(?s)def take_{kind}_.*?\):\n", r"\g<0>" + offer, text)
    assert count == 1, kind
takes.write_text(text)

for kind, offers in OFFERS.items():
    template, indent = LIBS / f"hashtable_{kind}_helper.pxi.in", "\n" + " " * (4 if kind == "func" else 8)
    text = template.read_text()
    for head, (condition, offer) in offers.items():
        steps = [SHRINK_TABLE] * (kind == "class") + [f"answer = {offer}", "if answer is not None:", "    return answer"]
        lines = [f"if {condition}:", *(f"    {step}" for step in steps)]
        text, count = re.subn(f"(?s){head}", r"\g<0>" + indent + indent.join(lines), text)
        assert count == 1, head
    # Nor does a `Factorizer` with a stand-in need a table.
    text, count = re.subn(r"(self\.table = \{\{name\}\}HashTable\()size_hint", r"\1size_hint if self.stand_in is None else 0", text)
    assert count == (kind == "class")
    template.write_text(text)

hashtable = LIBS / "hashtable.pyx"
text, count = re.subn(r"(?s)(cdef class Factorizer:.*?)\n    def __cinit__.*?:\n", r"\1" + FACTORIZER, hashtable.read_text())
assert count == 1
ours = [Path(name).read_text() for name in ("pandas_parts.pxi", "pandas_merges.pxi")]
hashtable.write_text("\n".join([text, dealing, *ours, LOAD_WHEEL.format(rebuilt=".*")]))
