# Written by `farside tune --packages`.
"""Makes Python load the tuned extensions in this folder in place of the installed ones that they were built for.

Python imports this at its start, if the folder is on PYTHONPATH. All else still comes from the installed packages.
"""

from __future__ import annotations

import json
import os
import sys
from collections.abc import Sequence
from importlib.machinery import ExtensionFileLoader, ModuleSpec, PathFinder
from importlib.util import module_from_spec, spec_from_file_location

HERE = os.path.dirname(os.path.realpath(__file__))


class TunedPackage:
    """A finder for the extensions of one distribution."""

    def __init__(self, name: str, version: str, info: str, records: list[str], files: list[str]) -> None:
        self.name, self.version, self.info, self.records = name, version, info, set(records)
        self.files = {file.split(".")[0].replace("/", "."): file for file in files}
        self.verdicts: dict[str, bool] = {}

    def find_spec(self, module: str, path: Sequence[str] | None, target: object = None) -> ModuleSpec | None:
        stock = PathFinder.find_spec(module, path) if module in self.files else None
        if not stock or not stock.origin:
            return None
        site = stock.origin.rsplit("/", module.count(".") + 1)[0]
        if site not in self.verdicts:
            self.verdicts[site] = isinstance(stock.loader, ExtensionFileLoader) and self.is_installed_in(site)
            if not self.verdicts[site]:
                print(
                    f"farside: warning: {HERE} was tuned for {self.name} {self.version}, and {site} has another version or build. "
                    "The tuned one is not used; run `farside tune --packages` again.",
                    file=sys.stderr,
                )
        return spec_from_file_location(module, f"{HERE}/tuned/{self.files[module]}") if self.verdicts[site] else None

    def is_installed_in(self, site: str) -> bool:
        try:
            with open(f"{site}/{self.info}/RECORD", encoding="utf-8") as record:
                return self.records.issubset(record.read().splitlines())
        except OSError:
            return False


def run_hidden_sitecustomize() -> None:
    """Python imports only the first module of this name on its path."""
    folders = [os.path.realpath(folder) for folder in sys.path]
    hidden = PathFinder.find_spec("sitecustomize", [folder for folder in folders[folders.index(HERE) :] if folder != HERE])
    if hidden and hidden.loader:
        sys.modules["sitecustomize"] = module_from_spec(hidden)
        hidden.loader.exec_module(sys.modules["sitecustomize"])


with open(f"{HERE}/tuned/packages.json", encoding="utf-8") as packages:
    sys.meta_path[:0] = [TunedPackage(**package) for package in json.load(packages)]
run_hidden_sitecustomize()
