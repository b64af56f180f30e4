"""Lets days pass quickly for the shards of a rig."""
import os
import struct
import subprocess

from lib.core_rig import Rig


def clock_of(rig: Rig) -> int:
    """Call it before the rig starts. Returns an open file, whose one number is the seconds that the shards are ahead."""
    subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", f"{rig.dir}/days.so", f"{os.path.dirname(__file__)}/days_pass.c", "-ldl"], check=True)
    passed = os.open(f"{rig.dir}/passed", os.O_CREAT | os.O_RDWR)
    os.pwrite(passed, struct.pack("q", 0), 0)
    rig.environment = {"LD_PRELOAD": f"{rig.dir}/days.so", "PASSED": f"{rig.dir}/passed"}
    return passed
