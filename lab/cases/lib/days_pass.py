"""Lets days pass quickly for the shards of a rig."""
import os
import struct
import subprocess

from lib.core_rig import LIB, Rig


def clock_of(rig: Rig) -> int:
    """Call it before the rig starts. Returns an open file, whose one number is the seconds that the shards are ahead."""
    with open(f"{rig.dir}/manifest", "w") as manifest:
        manifest.write("Premain-Class: ClockOfTheShards\n")
    subprocess.run(["javac", "-d", f"{rig.dir}/days", f"{LIB}/ClockOfTheShards.java"], check=True)
    subprocess.run(["jar", "cfm", f"{rig.dir}/days.jar", manifest.name, "-C", f"{rig.dir}/days", "."], check=True)
    passed = os.open(f"{rig.dir}/passed", os.O_CREAT | os.O_RDWR)
    os.pwrite(passed, struct.pack("q", 0), 0)
    rig.environment = {"JAVA_TOOL_OPTIONS": f"{os.environ.get('JAVA_TOOL_OPTIONS', '')} -javaagent:{rig.dir}/days.jar={rig.dir}/passed"}
    return passed
