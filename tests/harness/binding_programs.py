"""The commands that run the programs of each binding against the build tree."""

import os
import subprocess
import sys

from deployment import BUILD_DIRECTORY, SOURCE_DIRECTORY

LANGUAGES = "go", "java", "python"
GO_DIRECTORY = SOURCE_DIRECTORY / "bindings/go"
JAR_PATH = BUILD_DIRECTORY / "bindings/java/rwal.jar"
# Go's cache does not notice another result of pkg-config, so each build tree has its own.
GO_VARIABLES = {"PKG_CONFIG_PATH": str(BUILD_DIRECTORY / "bindings/c"), "GOFLAGS": "-buildvcs=false",
                "GOCACHE": str(BUILD_DIRECTORY / "go-cache"), "GOPROXY": "off"}
# A JVM that starts quickly, and ends at the first misuse of JNI.
JAVA_TEST_OPTIONS = "-Xcheck:jni", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"


def build_go_program(package: str, output_path: os.PathLike[str], *options: str) -> list[str]:
    subprocess.run(["go", "build", *options, "-o", output_path, package], cwd=GO_DIRECTORY,
                   env=os.environ | GO_VARIABLES, check=True)
    return [os.fspath(output_path)]


def get_java_command(main_class: str, *options: str, jar_paths: tuple[str, ...] = ()) -> list[str]:
    class_path = ":".join([str(JAR_PATH), str(JAR_PATH.with_name("test-classes")), *jar_paths])
    return ["java", *options, "-cp", class_path, main_class]


def get_python_command(path: str) -> list[str]:
    return ["env", f"PYTHONPATH={SOURCE_DIRECTORY}/bindings/python", sys.executable,
            str(SOURCE_DIRECTORY / path)]
