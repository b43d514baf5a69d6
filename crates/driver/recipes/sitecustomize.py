# Written by `farside tune --packages`.
"""Makes Python load the tuned extensions in this folder in place of the installed ones that they were built for.

Every Python imports this at its start, if the folder is on PYTHONPATH. So it must suit even Python 2, and the rest is in `tuned/finder.py`.
"""

import os
import sys

HERE = os.path.dirname(os.path.realpath(__file__))
folders = [os.path.realpath(folder) for folder in sys.path]
# Python imports only the first module of this name on its path, so we run the next.
later = [folder for folder in folders[folders.index(HERE) :] if folder != HERE]
# Python 2 clears a module's names when nothing refers to it.
ours = sys.modules[__name__]

if sys.version_info.major == 2:  # noqa: UP036
    import imp  # type: ignore[import-not-found, unused-ignore]

    # Python 2 takes an ImportError to mean that there is none.
    found = imp.find_module(__name__, later)
    del sys.modules[__name__]
    imp.load_module(__name__, *found)  # type: ignore[arg-type, unused-ignore]
else:
    from importlib.machinery import PathFinder
    from importlib.util import module_from_spec

    for name, path in ("finder", [os.path.realpath(HERE + "/tuned")]), (__name__, later):
        spec = PathFinder.find_spec(name, path)
        if spec and spec.loader:
            module = module_from_spec(spec)
            if name == __name__:
                sys.modules[name] = module
            spec.loader.exec_module(module)
