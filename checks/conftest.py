from pathlib import Path

import pytest

LONGEST = [
    "test_soak.py",
    "test_prying.py::test_every_attack",
    "test_against_duckdb.py",
    "test_study.py",
    "test_samples.py",
    "test_archive.py",
    "test_editions.py",
    "test_prying.py::test_none_does",
    "test_exclusions.py",
    "test_answers.py",
    "test_sizes.py",
]


def pytest_addoption(parser):
    parser.addoption("--binary", type=Path, required=True, help="the ledgerline program")
    parser.addoption("--committee", type=int, default=4, help="the seats of a committee in the answers and the soak")


@pytest.fixture(scope="session")
def binary(request):
    return request.config.getoption("binary").resolve()


@pytest.fixture(scope="session")
def committee(request):
    return request.config.getoption("committee")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Starts the longest tests first, and keeps the tests that share a module's fixture in one process."""
    for item in items:
        if any(definitions[-1].scope == "module" for definitions in item._fixtureinfo.name2fixturedefs.values()):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
    items.sort(key=lambda item: [name not in item.nodeid for name in LONGEST])


def pytest_runtest_logreport(report):
    if report.failed:
        print(f"\n{report.longreprtext}", flush=True)


def pytest_unconfigure(config):
    if hasattr(config, "workerinput"):
        return
    stats = config.pluginmanager.get_plugin("terminalreporter").stats
    passed, failed, errors, skipped = (len(stats.get(kind, [])) for kind in ["passed", "failed", "error", "skipped"])
    print(f"{passed} passed, {failed + errors} failed" + (f", {skipped} skipped" if skipped else ""))
