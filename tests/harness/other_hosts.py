"""Collectors with another host name or without inotify, and processes with another clock."""

import contextlib
import subprocess
from pathlib import Path

import pytest
from harness import collection, processes
from promises.machine import Machine, build_shim

UNSHARE = "unshare --map-root-user --uts"


@contextlib.contextmanager
def use_namespace(tmp_path, setup_command):
    """open_collector() runs `setup_command` and then `collect`, in new user and UTS namespaces."""
    path = tmp_path / "trafmat-in-namespace"
    path.write_text(f"#!/bin/sh\nexec {UNSHARE} sh -c '{setup_command} && exec \"$@\"' sh "
                    f"'{processes.BINARY}' \"$@\"\n")
    path.chmod(0o755)
    if subprocess.run([path, "--version"], capture_output=True).returncode != 0:
        pytest.skip(f"needs `{UNSHARE}` and `{setup_command}`")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(collection, "BINARY", path)
        yield


def use_other_host(tmp_path):
    return use_namespace(tmp_path, "hostname other-capture-host")


@contextlib.contextmanager
def use_clock_offset(tmp_path):
    """Yields the control of the processes that start meanwhile. It has clock_offset_seconds."""
    # No data file is on /proc, so the shim changes only the clock.
    machine = Machine(Path("/proc"), tmp_path / "shim", build_shim(tmp_path))
    with pytest.MonkeyPatch.context() as patch:
        for name, value in machine.environment.items():
            patch.setenv(name, str(value))
        yield machine.control
