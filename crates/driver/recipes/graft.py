"""Rebuilds a few functions of a wheel's library, and leaves all the others as the wheel's own machine code.

Usage: graft.py LIBRARY BUILD-FOLDER FILES FUNCTIONS PLAIN-FILES

FILES is a pattern for the names of source files in the folder's compile_commands.json, and FUNCTIONS for the external functions to take from them.
Those that match PLAIN-FILES are compiled without bitcode, and so are never tuned. Three libraries are left in $OUT:

    LIBRARY          those functions. As it is loaded, it makes the wheel's functions of the same names jump to them
    wheel_MODULE.so  a copy of $SITE/LIBRARY, where Python finds the module
    names_MODULE.so  exports the wheel's private functions and variables that the rebuilt ones refer to
"""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

HIDDEN = '__attribute__((visibility("hidden")))'
# In preprocessed source, a definition up to where its body or its value begins.
HEAD = "(?<!inline )" + re.escape(HIDDEN) + r"(?P<type>[^;{}=]*?)\b(?P<name>\w+)\s*"
FUNCTION = re.compile(HEAD + r"\((?!\()[^;{}]*\{")
VARIABLE = re.compile(HEAD + "=")

PATCHER = r"""
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/user.h>

static void redirect(char *wheels, const void *ours) {
    static const char jump[6] = {0xff, 0x25}; /* to the address that follows it */
    char *page = wheels - (uintptr_t)wheels % PAGE_SIZE;
    size_t length = wheels + sizeof jump + sizeof ours - page;
    if (mprotect(page, length, PROT_READ | PROT_WRITE | PROT_EXEC)) return perror("farside: warning: a tuned function is not used");
    memcpy(wheels, jump, sizeof jump);
    memcpy(wheels + sizeof jump, &ours, sizeof ours);
    mprotect(page, length, PROT_READ | PROT_EXEC);
}
"""
JUMP_BYTES = 14


def run(*words: object, folder: str = ".") -> str:
    return subprocess.run([str(word) for word in words], cwd=folder, stdout=subprocess.PIPE, encoding="utf-8", check=True).stdout


def only(functions: str, source: str) -> str:
    """Turns every other hidden definition into a reference to the wheel's."""
    prefix = "extern inline __attribute__((gnu_inline)) "
    source = FUNCTION.sub(lambda found: found[0] if re.fullmatch(functions, found["name"]) else prefix + found[0], source)
    source = VARIABLE.sub(r"extern \g<type>\g<name>; static __typeof__(\g<name>) unused_\g<name> =", source)
    return source.replace(HIDDEN, "")


def compile_part(entry: dict[str, str], functions: str, is_plain: bool, number: int) -> Path:
    # Both Meson and CMake end a command with its outputs and its input.
    flags = shlex.split(re.split(" -MD | -o ", entry["command"])[0])[1:]
    is_c = entry["file"].endswith(".c")
    compiler, suffix, language = (os.environ["CC"], "i", "cpp-output") if is_c else (os.environ["CXX"], "ii", "c++-cpp-output")
    source = Path(f"graft{number}.{suffix}")
    source.write_text(only(functions, run(compiler, *flags, "-E", entry["file"], folder=entry["directory"])), encoding="utf-8")
    command = [os.environ["PLAIN_CXX"], *flags, "-fexceptions", f"-x{language}"] if is_plain else [compiler, *flags]
    run(*command, "-w", "-Qunused-arguments", "-fvisibility=hidden", "-c", source)
    return source.with_suffix(".o")


def symbols(*arguments: object) -> list[list[str]]:
    """Each has a name and a kind, and may have an address and a size."""
    return [line.split() for line in run(os.environ["NM"], "--portability", *arguments).splitlines() if line and not line.endswith(":")]


def link(objects: list[Path], functions: str, path: str) -> None:
    installed, library = Path(os.environ["SITE"], path), Path(os.environ["OUT"], path)
    module = library.name.split(".")[0]
    anchor, wheel, names = f"PyInit_{module}", library.with_name(f"wheel_{module}.so"), library.with_name(f"names_{module}.so")
    library.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(installed, wheel)
    places = defaultdict(list)
    for name, _, address, *_ in symbols("--defined-only", wheel):
        places[name].append(int(address, 16))
    assert anchor in places, "the installed library has been stripped of its symbols"
    starts = set().union(*places.values())

    def offset(name: str) -> int:
        assert len(places[name]) == 1, f"the wheel has {len(places[name])} symbols called {name}"
        return places[name][0] - places[anchor][0]

    defined = {name: kind for name, kind, *_ in symbols("--defined-only", "--extern-only", *objects)}
    assert set(defined.values()) <= set("TWV"), f"a variable of the wheel's would have a twin: {defined}"
    ours = [name for name, kind in defined.items() if kind == "T" and name in places and re.fullmatch(functions, name)]
    assert all(starts.isdisjoint(range(at + 1, at + JUMP_BYTES)) for name in ours for at in places[name]), "no room for a jump"
    needed = {name for name, *_ in symbols("--undefined-only", *objects) if name in places and name not in defined}
    print("grafts", *ours, "\nrefers to the wheel's", *sorted(needed))

    # The loader calls an indirect function to learn the symbol's address, whatever is there.
    export = ".globl {0}; .type {0}, @gnu_indirect_function; {0}: mov {1}@GOTPCREL(%rip), %rax; add ${2}, %rax; ret\n"
    Path("names.s").write_text("".join(export.format(name, anchor, offset(name)) for name in sorted(needed)))
    calls = "".join(f"void {name}(void); redirect({anchor} + {offset(name)}, {name});\n" for name in ours)
    Path("patcher.c").write_text(
        f"{PATCHER}\nextern char {anchor}[];\n__attribute__((constructor)) static void graft(void) {{\n{calls}}}\n"
    )

    beside = [f"-L{library.parent}", "-Wl,-rpath,$ORIGIN,--no-as-needed,-z,now,-z,noexecstack", f"-l:{wheel.name}"]
    run(os.environ["PLAIN_CXX"], "-shared", "-nostdlib", "names.s", *beside, "-o", names)
    run(os.environ["PLAIN_CXX"], "-xc", "-O2", "-fPIC", "-w", "-c", "patcher.c")
    run(os.environ["CXX"], "-O3", "-shared", *objects, "patcher.o", *beside, f"-l:{names.name}", "-o", library)


def main(library: str, build: str, files: str, functions: str, plain_files: str) -> None:
    def is_among(pattern: str, entry: dict[str, str]) -> bool:
        return bool(re.fullmatch(pattern, Path(entry["file"]).name.split(".")[0]))

    entries = json.loads(Path(build, "compile_commands.json").read_text())
    entries = [entry for entry in entries if is_among(f"{files}|{plain_files}", entry)]
    generated = run("ninja", "-t", "inputs", *(entry["output"] for entry in entries), folder=build)
    print(run("ninja", *shlex.split(generated), folder=build))
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        objects = list(
            pool.map(lambda entry, number: compile_part(entry, functions, is_among(plain_files, entry), number), entries, count())
        )
    link(objects, functions, library)


if __name__ == "__main__":
    main(*sys.argv[1:])
