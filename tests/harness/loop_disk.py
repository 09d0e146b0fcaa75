"""A disk on a loop device."""
import fcntl
import os
import pathlib
import struct
import subprocess

from fault_support import skip_unless_command_succeeds

EXT4_IOC_SHUTDOWN = 0x8004587d
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class LoopDisk:
    """An ext4 file system in an image file."""

    def __init__(self, image, mount_point, size, *format_options):
        self.image = image
        self.mount_point = mount_point
        with open(image, "wb") as image_file:
            image_file.truncate(size)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", *format_options, "-d", mount_point, image],
                       check=True)

    def mount(self):
        skip_unless_command_succeeds("mount", "-o", "loop", self.image, self.mount_point)

    def unmount(self):
        subprocess.run(["umount", "--lazy", self.mount_point], check=True)

    def get_flush_count(self):
        device = self.mount_point.stat().st_dev
        return int(pathlib.Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[15])

    def cut_power(self):
        """Drops everything that has not been synced, and fails all later calls."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
