"""New projects outside the checkout follow docs/java.md and docs/go.md, and run their examples."""

import os
import re
import shutil
import subprocess
import zipfile

import pytest

from deployment import SOURCE_DIRECTORY

SYSTEM_LIBRARIES = {"libc", "libm", "libssl", "libcrypto"}
MAVEN_REPOSITORY = "/usr/share/maven-repo"
POM = """<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion><groupId>example</groupId><artifactId>example</artifactId><version>1</version>
  <properties><maven.compiler.release>17</maven.compiler.release></properties>
  <dependencies>{dependency}</dependencies>
</project>"""


@pytest.fixture
def config_path(deployment):
    deployment.start_cluster()
    return deployment.config_path


def read_blocks(page, language):
    return re.findall(f"```{language}\n(.*?)```", (SOURCE_DIRECTORY / "docs" / page).read_text(), re.S)


def run_script(script, directory, **variables):
    """No client may use a network: Maven is offline, Go has no proxy, and git accepts only file URLs."""
    variables |= {"CMAKE_CXX_COMPILER_LAUNCHER": "ccache", "CCACHE_BASEDIR": directory, "GOPROXY": "off",
                  "CCACHE_DIR": subprocess.check_output(["ccache", "-k", "cache_dir"], text=True).strip(),
                  "CMAKE_BUILD_PARALLEL_LEVEL": "4"}
    return subprocess.check_output(["bash", "-ec", script], cwd=directory, text=True,
                                   env=os.environ | {name: str(value) for name, value in variables.items()})


def clone_working_tree(directory):
    """Commits the working tree to DIRECTORY/rwal, and returns a clone from its URL."""
    ignore = shutil.ignore_patterns(".*", "build", "build-*", "__pycache__", "tests", "journal")
    shutil.copytree(SOURCE_DIRECTORY, directory / "rwal", ignore=ignore)
    run_script(f"""git init -q --initial-branch=main rwal; git -C rwal add .
                   git -C rwal -c user.name=test -c user.email= commit -q --message=Copy
                   git clone -q file://{directory}/rwal clone""", directory)
    return directory / "clone"


def assert_needs_only_system_libraries(path):
    output = subprocess.check_output(["readelf", "--dynamic", path], text=True)
    assert set(re.findall(r"Shared library: \[(lib[^.]+)", output)) <= SYSTEM_LIBRARIES


def test_maven_project_uses_the_jar_that_a_clone_installs(config_path, tmp_path):
    clone = clone_working_tree(tmp_path)
    [commands] = read_blocks("java.md", "sh")
    run_script(commands, clone, HOME=tmp_path)
    shutil.rmtree(clone)
    repository = tmp_path / ".m2/repository"
    [jar_path] = repository.rglob("*.jar")
    with zipfile.ZipFile(jar_path) as jar:
        [library] = [name for name in jar.namelist() if name.endswith(".so")]
        assert_needs_only_system_libraries(jar.extract(library, tmp_path / "extracted"))

    # Debian's packages supply the plugin.
    run_script(f"cp --recursive --symbolic-link {MAVEN_REPOSITORY}/. .", repository)
    [plugin_path] = repository.glob("org/apache/maven/plugins/maven-compiler-plugin/*/*.jar")
    plugin_version = plugin_path.parent.name
    goal = f"org.apache.maven.plugins:maven-compiler-plugin:{plugin_version}:compile"
    project = tmp_path / "project"
    (project / "src/main/java").mkdir(parents=True)
    (project / "pom.xml").write_text(POM.format(dependency=read_blocks("java.md", "xml")[0]))
    for name, source in zip(("Example", "Counter"), read_blocks("java.md", "java"), strict=True):
        (project / f"src/main/java/{name}.java").write_text(source)
    output = run_script(f"""mvn --offline --quiet -Dmaven.repo.local={repository} {goal} >&2
                            for name in Example Example Counter Counter; do
                              java -cp {jar_path}:target/classes $name {config_path}
                            done""", project)
    assert output.splitlines() == ["lsn 1 bet 1", "lsn 2 bet 1", "total 5", "total 10"]


def test_go_projects_use_the_installed_module_and_a_git_url(config_path, tmp_path):
    clone = clone_working_tree(tmp_path)
    build_commands, *dependency_commands = read_blocks("go.md", "sh")
    prefix = tmp_path / "prefix"
    run_script(build_commands, clone, PREFIX=prefix)
    shutil.rmtree(clone)
    assert_needs_only_system_libraries(prefix / "lib/librwal.so")

    (tmp_path / "gitconfig").write_text(f"""[url "file://{tmp_path}/"]\ninsteadOf = https://git.example/
                                            [protocol]\nallow = never\n[protocol "file"]\nallow = always\n""")
    (tmp_path / "state").mkdir()
    outputs = []
    for index, commands in enumerate(dependency_commands):
        project = tmp_path / f"project-{index}"
        for name, source in zip(("example", "counter"), read_blocks("go.md", "go"), strict=True):
            (project / name).mkdir(parents=True)
            (project / name / "main.go").write_text(source)
        outputs += run_script(
            f"""go mod init project; {commands} go build -o bin/ ./...
                cd ../state; {project}/bin/example {config_path}; {project}/bin/counter {config_path}""",
            project, PREFIX=prefix, PKG_CONFIG_PATH=prefix / "lib/pkgconfig", LD_LIBRARY_PATH=prefix / "lib",
            GIT_CONFIG_GLOBAL=tmp_path / "gitconfig", GOPATH=tmp_path / "gopath", GOFLAGS="-modcacherw",
            GOCACHE=tmp_path / "go-cache").splitlines()
    assert outputs == ["lsn 1 bet 1", "total 5", "lsn 2 bet 1", "total 10"]
