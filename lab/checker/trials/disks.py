"""A real file system for each node, which can fill up, hang, fail, or lose its power."""

import fcntl
import os
import struct
import subprocess
import threading
from contextlib import contextmanager, suppress

from ..growth.machine import Machine

SIZE = 4 << 30
BLOCK = 4096
# EXT4_IOC_SHUTDOWN with NOLOGFLUSH: whatever was not synced never reaches the device.
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


def run(*words):
    subprocess.run(words, check=True)


class FileSystem:
    """Its mount is in the run's own namespace, and goes with that."""

    def __init__(self, image, folder, size):
        self.image, self.folder = image, folder
        folder.mkdir(parents=True)
        with image.open("wb") as file:
            file.truncate(size)
        run("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init=1", image)
        self.mount()

    def mount(self):
        run("mount", "-o", "loop,noinit_itable", self.image, self.folder)

    def mount_again(self):
        run("umount", self.folder)
        self.mount()

    def shut_down(self):
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUT_DOWN, WITHOUT_FLUSH)
        os.close(descriptor)

    @contextmanager
    def frozen(self):
        run("fsfreeze", "--freeze", self.folder)
        try:
            yield
        finally:
            run("fsfreeze", "--unfreeze", self.folder)

    @contextmanager
    def full(self):
        """Takes every block, and each one that the node frees meanwhile."""
        filler, stop = self.folder / "filler", threading.Event()

        def fill(file):
            step = SIZE
            while step >= BLOCK:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
                except OSError:
                    step //= 2

        def keep_full(file):
            while not stop.wait(0.2):
                fill(file)

        with filler.open("wb") as file:
            fill(file)
            keeper = threading.Thread(target=keep_full, args=(file,))
            keeper.start()
            try:
                yield
            finally:
                stop.set()
                keeper.join()
                with suppress(OSError):
                    filler.unlink()


class MachineWithDisks(Machine):
    def __init__(self, options):
        super().__init__(options)
        self.command.insert(self.command.index("-cp"), "-Xmx1g")
        self.images, self.disks, self.devices = options.dir / "images", {}, {}
        self.images.mkdir()

    def data(self, node):
        return f"{node}/data"

    def add_disk(self, node, may_hang):
        """A disk that may hang is a file on another: while that is frozen, only syncs block."""
        folder = self.images
        if may_hang:
            self.devices[node] = FileSystem(folder / f"{node}.outer", folder / node, 2 * SIZE)
            folder = folder / node
        self.disks[node] = FileSystem(folder / f"{node}.image", self.folder / node, SIZE)
