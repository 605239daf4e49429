"""Has CMake build the package for pip."""

import os
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup  # type: ignore[import]
from setuptools.command.build_ext import build_ext  # type: ignore[import]

CHECKOUT = Path(__file__).resolve().parent.parent


class BuildWithCMake(build_ext):  # type: ignore[misc]
    def run(self) -> None:
        jobs = os.environ.get("TAGWARDEN_JOBS", str(min(8, len(os.sched_getaffinity(0)))))
        for step in (["-S", str(CHECKOUT), "-B", self.build_temp, "-G", "Ninja", "-DTAGWARDEN_TESTS=OFF",
                      "-DTAGWARDEN_WHEEL=ON", f"-DPython_EXECUTABLE={sys.executable}"],
                     ["--build", self.build_temp, "--target", "python_package", "--parallel", jobs],
                     ["--install", self.build_temp, "--component", "python", "--strip",
                      "--prefix", os.path.abspath(self.build_lib)]):
            subprocess.run(["cmake", *step], check=True)


setup(ext_modules=[Extension("tagwarden._core", [])], cmdclass={"build_ext": BuildWithCMake},
      options={"build": {"build_base": str(CHECKOUT / "build-pip")}})
