"""Builds the wheel, for `./run wheel` and for pip. It holds a whole installation of Tarn."""

import os
import re
import subprocess
import sys
import sysconfig
from pathlib import Path
from tempfile import TemporaryDirectory

# Through these, an activated conda environment would bring its own compilers and libraries.
SETTINGS = r"CONDA_.*|CMAKE_(ARGS|PREFIX_PATH)|PKG_CONFIG_PATH|CC|CXX|(C|CXX|CPP|LD)FLAGS"


def without_conda() -> dict[str, str]:
    """Tarn is built on the system's libraries, which don't mix with conda's."""

    def is_condas(folder: str) -> bool:
        return Path(folder, "../conda-meta").is_dir()

    folders = os.get_exec_path()
    if not any(map(is_condas, folders)):
        return dict(os.environ)
    kept = {k: v for k, v in os.environ.items() if not re.fullmatch(SETTINGS, k)}
    return {**kept, "PATH": os.pathsep.join(one for one in folders if not is_condas(one))}


def run(*command: str | Path) -> None:
    subprocess.run(command, check=True, stdout=sys.stderr, env=without_conda())


def pack(build: Path, destination: Path) -> str:
    """Makes a wheel of a finished build, and returns its name."""
    tag = f"cp311-abi3-{sysconfig.get_platform().replace('-', '_')}"
    with TemporaryDirectory() as temporary:
        prefix, root = Path(temporary, "prefix"), Path(temporary, "root")
        run("cmake", "--install", build, "--prefix", prefix, "--strip")
        (prefix / "lib/python").rename(root)
        prefix.rename(root / "tarn/prefix")
        (metadata,) = root.glob("*.dist-info")
        (metadata / "WHEEL").write_text(
            f"Wheel-Version: 1.0\nGenerator: tarn\nRoot-Is-Purelib: false\nTag: {tag}\n"
        )
        destination.mkdir(parents=True, exist_ok=True)
        run(sys.executable, "-m", "wheel", "pack", root, "--dest-dir", destination)
    return f"{metadata.stem}-{tag}.whl"


def build_wheel(
    wheel_directory: str, config_settings: object = None, metadata_directory: object = None
) -> str:
    """The hook that pip calls, in the top folder of the sources."""
    with TemporaryDirectory() as build:
        python = f"-DPython_EXECUTABLE={sys.executable}"
        run("cmake", "-G", "Ninja", "-B", build, "-DTARN_TESTS=OFF", python)
        run("cmake", "--build", build, "--target", "product")
        return pack(Path(build), Path(wheel_directory))


if __name__ == "__main__":
    build_folder, wheel_folder = map(Path, sys.argv[1:])
    print(wheel_folder / pack(build_folder, wheel_folder))
