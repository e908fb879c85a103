"""Builds librwal with CMake and adds it to the package."""

import shutil
import subprocess
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext


class BuildLibrary(build_ext):
    def run(self) -> None:
        build_directory = Path(self.build_temp).resolve()
        install_directory = build_directory / "install"
        for arguments in (
            ["-S", ".", "-B", str(build_directory), "-G", "Ninja", "-DCMAKE_BUILD_TYPE=Release"],
            ["--build", str(build_directory)],
            ["--install", str(build_directory), "--prefix", str(install_directory), "--strip"],
        ):
            subprocess.run(["cmake", *arguments], check=True)

        output_directory = Path(self.build_lib, "rwal", "lib")
        output_directory.mkdir(parents=True, exist_ok=True)
        # A wheel has no symbolic links, so each library is stored under the name of its link: the soname.
        for path in install_directory.iterdir():
            if path.is_symlink():
                shutil.copy(path, output_directory)


# The extension has no sources. It makes setuptools run `build_ext` and tag the wheel with the platform.
setup(ext_modules=[Extension("librwal", [])], cmdclass={"build_ext": BuildLibrary})
