"""Edits pandas' source so that the wheel's own functions do whatever arithmetic two compilers can do differently.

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
HAND_OVER = """
    if (<object>values).dtype.kind == "c" or (<object>values).dtype.kind == "f" and (mask is not None or not skipna):
        return wheel.{name}({arguments})"""

LOAD_WHEEL = f"""

cdef object load_wheel():
    import re
    from importlib.machinery import PathFinder
    from importlib.util import module_from_spec
    from sys import modules
    spec = PathFinder.find_spec(__name__, modules["pandas._libs"].__path__)
    module = module_from_spec(spec)
    spec.loader.exec_module(module)
    for name, value in vars(module).items():
        if getattr(value, "__module__", None) == __name__ and not re.fullmatch({f"_.*|{MOVES}|{SUMS}"!r}, name):
            globals()[name] = value
    return module


cdef object wheel = load_wheel()
"""


def hand_over(function: re.Match[str]) -> str:
    arguments = re.findall(r"(\w+)(?:=\S+)?,\n", function["parameters"])
    return function[0] + HAND_OVER.format(name=function["name"], arguments=", ".join(arguments))


groupby = LIBS / "groupby.pyx"
text, count = re.subn(rf"(?s)\ndef (?P<name>{SUMS})\((?P<parameters>[^)]*)\).*?(?=\n    cdef:)", hand_over, groupby.read_text())
assert count == 4
groupby.write_text(text + LOAD_WHEEL)
with (LIBS / "algos.pyx").open("a") as algos:
    algos.write(LOAD_WHEEL)
