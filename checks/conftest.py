from pathlib import Path

import pytest


def pytest_addoption(parser):
    parser.addoption("--binary", type=Path, required=True, help="the ledgerline program")
    parser.addoption("--committee", type=int, default=4, help="the seats of a committee in the answers and the soak")


@pytest.fixture(scope="session")
def binary(request):
    return request.config.getoption("binary").resolve()


@pytest.fixture(scope="session")
def committee(request):
    return request.config.getoption("committee")


def pytest_unconfigure(config):
    stats = config.pluginmanager.get_plugin("terminalreporter").stats
    passed, failed, errors, skipped = (len(stats.get(kind, [])) for kind in ["passed", "failed", "error", "skipped"])
    print(f"{passed} passed, {failed + errors} failed" + (f", {skipped} skipped" if skipped else ""))
