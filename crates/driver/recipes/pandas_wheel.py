"""Edits pandas' source so that the wheel's own functions do whatever arithmetic two compilers can do differently, and whatever fits locally.

`hashtable` and `join` return no number that they have computed. Of `algos` and `groupby`, only the functions named here are used as rebuilt.
"""

import re
from pathlib import Path

LIBS = Path("pandas/_libs")
# These move, compare and count.
MOVES = r"take_\w+|groupsort_indexer|group_(\w+_indexer|any_all|last|nth|idxmin_idxmax|(cum)?(min|max))"
# IEEE 754 fixes every bit of these, but for which of two different NaNs survives, and for complex numbers.
SUMS = "group_(?:sum|prod|mean|var)"

# Without a mask and with `skipna`, no NaN of the input is an operand. Those that arise are all the same.
# A group has up to four accumulators, of the size of its answer.
HAND_OVER = """
    if ((<object>values).dtype.kind == "c" or (<object>values).dtype.kind == "f" and (mask is not None or not skipna)
            or 4 * (<object>out).nbytes < farside_room()):
        return wheel.{name}({arguments})"""

ROOM = """
cdef extern from "room.h":
    size_t farside_room()
"""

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

# In the templates of `hashtable`: where a function's body begins, and what may serve it instead.
OFFERS = {
    "func": {r"cpdef duplicated\(.*?\):": "duplicated_by_wheel(values, keep) if mask is None else None"},
    "class": {
        r'def unique\(self, const \{\{dtype.*?""".*?"""': "unique_by_wheel(self, values.base) if mask is None and not return_inverse else None",
        r'def factorize\(self, const \{\{dtype.*?""".*?"""': "factorize_by_wheel(self, values.base, na_value, ignore_na) if mask is None else None",
        r"def get_labels_groupby\(.*?VectorData \*ud": "groups_by_wheel(values.base)",
    },
}


def hand_over(function: re.Match[str]) -> str:
    arguments = re.findall(r"(\w+)(?:=\S+)?,\n", function["parameters"])
    return function[0] + HAND_OVER.format(name=function["name"], arguments=", ".join(arguments))


groupby = LIBS / "groupby.pyx"
text, count = re.subn(rf"(?s)\ndef (?P<name>{SUMS})\((?P<parameters>[^)]*)\).*?(?=\n    cdef:)", hand_over, groupby.read_text())
assert count == 4
load_wheel = LOAD_WHEEL.format(rebuilt=f"_.*|{MOVES}|{SUMS}")
groupby.write_text(text + ROOM + load_wheel)
with (LIBS / "algos.pyx").open("a") as algos:
    algos.write(load_wheel)

for kind, offers in OFFERS.items():
    template, indent = LIBS / f"hashtable_{kind}_helper.pxi.in", "\n" + " " * (4 if kind == "func" else 8)
    text = template.read_text()
    for head, offer in offers.items():
        steps = [f"answer = {offer}", "if answer is not None:", "    return answer"]
        text, count = re.subn(f"(?s){head}", r"\g<0>" + indent + indent.join(steps), text)
        assert count == 1, head
    template.write_text(text)
with (LIBS / "hashtable.pyx").open("a") as hashtable:
    hashtable.write(Path("pandas_parts.pxi").read_text() + LOAD_WHEEL.format(rebuilt=".*"))
