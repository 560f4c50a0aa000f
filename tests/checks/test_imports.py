"""The modules of the Python package don't import each other in a cycle, even from within functions."""

import ast
import graphlib
from collections.abc import Iterator
from pathlib import Path

PACKAGE = Path(__file__).parents[2] / "python" / "tarn"


def name_of(file: Path) -> str:
    return ".".join(file.relative_to(PACKAGE.parent).with_suffix("").parts).removesuffix(
        ".__init__"
    )


def imports_of(file: Path, modules: set[str]) -> Iterator[str]:
    for node in ast.walk(ast.parse(file.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            outer = [name_of(file.parents[node.level - 1])] if node.level else []
            base = ".".join(filter(None, [*outer, node.module]))
            for alias in node.names:
                is_native = base == "tarn" and alias.name.startswith("_")
                part = f"{base}.{alias.name}"
                yield part if part in modules or is_native else base


def test_no_cycle() -> None:
    files = {name_of(file): file for file in PACKAGE.rglob("*.py")}
    graph = {name: set(imports_of(file, set(files))) for name, file in files.items()}
    assert "tarn._lazy" in graph["tarn"]
    graphlib.TopologicalSorter(graph).prepare()
