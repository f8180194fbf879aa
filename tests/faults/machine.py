"""One node's process and folder, and the ways to harm them."""

import contextlib
import ctypes
import os
import random
import shutil
import signal
import struct
from collections.abc import Iterator
from pathlib import Path

from local_cluster import Process, start
from network import Unavailable

# In the order of sabotage.h.
SWITCHES = (
    "sync_delay_ms",
    "syncs_to_fail",
    "disk_full",
    "clock_error_s",
    "crash_tick",
    "wrong_from_tick",
    "hang_tick",
)
SYNCED = "user.synced"  # Set by sabotage.cc.
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_ANY_THREAD = 0x40000000  # __WALL


@contextlib.contextmanager
def frozen_threads(pid: int, name: str) -> Iterator[None]:
    """Signals stop only whole processes."""
    ptrace = ctypes.CDLL(None).ptrace
    with contextlib.ExitStack() as thaw:
        for task in Path(f"/proc/{pid}/task").iterdir():
            if (task / "comm").read_text().strip() == name:
                thread = int(task.name)
                if ptrace(PTRACE_SEIZE, thread, None, None) != 0:
                    raise Unavailable("ptrace")
                thaw.callback(ptrace, PTRACE_DETACH, thread, None, None)
                ptrace(PTRACE_INTERRUPT, thread, None, None)
                os.waitpid(thread, WAIT_FOR_ANY_THREAD)
        yield


class Machine:
    def __init__(self, number: int, folder: Path, command: list[object], preload: Path) -> None:
        self.number = number
        self.name = folder.name
        self.folder = folder
        self._switches = folder.with_suffix(".switches")
        self._switches.write_bytes(bytes(8 * len(SWITCHES)))
        self._command = ["env", f"LD_PRELOAD={preload}", f"WAM_SABOTAGE={self._switches}", *command]
        self._process: Process | None = None
        self._chance = random.Random(number)

    def start(self) -> None:
        self._process = start(*self._command, log=self.folder.with_suffix(".log"))

    def group(self) -> int:
        """The process group of the running node and its etcd member."""
        assert self._process
        return self._process.pid

    def signal(self, number: int) -> None:
        """To the node and its etcd member."""
        if self._process:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        if self._process:
            self._process.wait()
        self._process = None

    def ended_by_itself(self) -> bool:
        return self._process is not None and self._process.poll() is not None

    def _etcd_pids(self) -> Iterator[int]:
        assert self._process
        for path in Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(OSError):
                pid, program, _, parent = path.read_text().split()[:4]
                if program == "(etcd)" and parent == str(self._process.pid):
                    yield int(pid)

    def kill_etcd(self) -> None:
        for pid in self._etcd_pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def delete_etcd_sockets(self) -> None:
        """As emptying the temporary folder does."""
        (pid,) = self._etcd_pids()
        shutil.rmtree(os.readlink(f"/proc/{pid}/cwd"))

    def set(self, switch: str, value: int) -> None:
        with self._switches.open("r+b") as file:
            file.seek(8 * SWITCHES.index(switch))
            file.write(struct.pack("q", value))

    @contextlib.contextmanager
    def setting(self, switch: str, value: int) -> Iterator[None]:
        self.set(switch, value)
        try:
            yield
        finally:
            self.set(switch, 0)

    def _recorded_files(self, kind: str = "*") -> list[Path]:
        return sorted(path for path in self.folder.glob(f"{kind}/*") if path.parent.name != "etcd")

    def drop_unsynced(self, torn: bool) -> None:
        """What a loss of power does to the files of a node that has been killed."""
        files = self._recorded_files()
        if not any(SYNCED in os.listxattr(path) for path in files):
            raise Unavailable("extended attributes in the scratch folder")
        for path in files:
            synced = int(os.getxattr(path, SYNCED)) if SYNCED in os.listxattr(path) else 0
            size = path.stat().st_size
            with path.open("r+b") as file:
                file.truncate(self._chance.randint(min(synced, size), size) if torn else synced)
                if torn and path == max(path.parent.iterdir()):
                    file.seek(0, os.SEEK_END)
                    file.write(self._chance.randbytes(300))

    def flip_bit(self, kind: str) -> None:
        path = max(self._recorded_files(kind), key=lambda each: each.stat().st_size)
        with path.open("r+b") as file:
            place = self._chance.randrange(path.stat().st_size)
            byte = os.pread(file.fileno(), 1, place)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 0x10]), place)

    def keep_old_copy(self) -> None:
        self.signal(signal.SIGSTOP)
        no_etcd = shutil.ignore_patterns("etcd", "pid")
        shutil.copytree(self.folder, self.folder.with_suffix(".old"), ignore=no_etcd)
        self.signal(signal.SIGCONT)

    def empty_disk(self) -> None:
        shutil.rmtree(self.folder)

    def restore_old_copy(self) -> None:
        self.empty_disk()
        shutil.copytree(self.folder.with_suffix(".old"), self.folder)
