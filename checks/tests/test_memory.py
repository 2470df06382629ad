import subprocess
import sys

from checker import memory

HOG = "import sys; held = b'x' * (int(sys.argv[2]) << 20); print(flush=True); sys.stdin.read()"


def test_a_node_is_measured_and_killed_beyond_the_limit_and_a_stranger_with_its_old_id_is_not(tmp_path):
    hogs = {}
    for name, folder, megabytes in [("small", "small", 1), ("large", "large", 80), ("dead", "elsewhere", 80)]:
        (tmp_path / name).mkdir()
        command = [sys.executable, "-c", HOG, tmp_path / folder, str(megabytes)]
        hogs[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        hogs[name].stdout.readline()
        (tmp_path / name / "lock").write_text(f"{hogs[name].pid}\n")
    with memory.watching(tmp_path, limit_mb=60) as peaks:
        pass
    for hog in hogs.values():
        hog.communicate()
    assert {name: hog.returncode for name, hog in hogs.items()} == {"small": 0, "large": -9, "dead": 0}
    assert peaks.keys() == {"small", "large"} and peaks["small"] < 60 < 80 <= peaks["large"]
