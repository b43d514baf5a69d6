"""Has Python load the extensions of one tuning, which lie beside this file. All else still comes from the installed packages."""

import os
import sys
from importlib.machinery import ExtensionFileLoader, ModuleSpec, PathFinder
from importlib.util import spec_from_file_location
from types import ModuleType

TREE = os.path.dirname(__file__)


def warn(reason: str) -> None:
    # `print` would take standard output for a closed standard error.
    if sys.stderr:
        sys.stderr.write(f"farside: warning: {reason}. The tuned one is not used; run `farside tune --packages` again.\n")


def are_same(one: str, other: str) -> bool:
    with open(one, "rb") as first, open(other, "rb") as second:
        return all(piece == second.read(len(piece)) for piece in iter(lambda: first.read(1 << 16), b"")) and not second.read(1)


class TunedLoader(ExtensionFileLoader):
    """Gives way to the installed extension if the tuned one cannot be loaded."""

    def __init__(self, name: str, path: str, installed: str) -> None:
        super().__init__(name, path)
        self.installed = installed

    def create_module(self, spec: ModuleSpec) -> ModuleType:
        try:
            return super().create_module(spec)
        except ImportError as error:
            # Any other was raised by the extension's own code, once it had been loaded.
            if error.path != self.path:
                raise
            warn(f"the tuned {self.name} cannot be loaded: {error}")
            spec.origin = self.path = self.installed
            return super().create_module(spec)
        finally:
            self.__class__ = ExtensionFileLoader  # type: ignore[assignment]
            del self.installed


class TunedPackage:
    """A finder for the extensions of one distribution."""

    def __init__(self, name: str, version: str, files: "list[str]", bundled: "list[str]", is_copy: int) -> None:
        self.name, self.version, self.bundled, self.is_copy = name, version, bundled, is_copy
        self.files = {file.split(".")[0].replace("/", "."): file for file in files}
        self.verdicts: dict[str, bool] = {}

    def find_spec(self, module: str, path: "list[str] | None" = None, target: object = None) -> "ModuleSpec | None":
        stock = PathFinder.find_spec(module, path) if module in self.files else None
        if not stock or not stock.origin:
            return None
        site = stock.origin.rsplit("/", module.count(".") + 1)[0]
        if site not in self.verdicts:
            self.verdicts[site] = isinstance(stock.loader, ExtensionFileLoader) and self.is_installed_in(site)
            if self.verdicts[site]:
                self.load_bundled(site)
            else:
                warn(f"{TREE} was tuned for {self.name} {self.version}, and {site} has another version or build")
        tuned = f"{TREE}/{self.files[module]}"
        return spec_from_file_location(module, tuned, loader=TunedLoader(module, tuned, stock.origin)) if self.verdicts[site] else None

    def is_installed_in(self, site: str) -> bool:
        pairs = [(f"{site}/{file}", f"{TREE}/.stock/{file}") for file in self.files.values()]
        # An extension may read the data that lies beside it.
        for top in {file.split("/")[0] for file in self.files.values() if self.is_copy}:
            for folder, _, names in os.walk(f"{site}/{top}"):
                data = [f"{folder}/{name}" for name in names if not name.endswith((".py", ".so")) and ".pyc" not in name]
                pairs += [(path, TREE + path[len(site) :]) for path in data]
        try:
            return all(are_same(*pair) for pair in pairs)
        except OSError:
            return False

    def load_bundled(self, site: str) -> None:
        """The loader then gives those to the tuned extensions, and not their copies, which would have a state of their own."""
        for path in self.bundled:
            try:
                ExtensionFileLoader("none", path).create_module(ModuleSpec("none", None, origin=f"{site}/{path}"))
            except ImportError:
                continue  # It has no such module, and stays loaded.


# Its lists and strings are Python's too. To import `json` here would hide a script's own module of that name.
with open(f"{TREE}/packages.json", encoding="utf-8") as packages:
    sys.meta_path[:0] = [TunedPackage(**package) for package in eval(packages.read())]  # type: ignore[misc]
