"""One Java application of TsScenes.java, as a process of its own."""
import subprocess
from lib.blackbox import need
from lib.client_wire import java


class Scene:
    def __init__(self, nodes, *arguments):
        self.process = java("TsScenes", nodes, *arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        need(self.line() == ["ready"], "the application did not start")

    def go(self):
        self.process.stdin.write("\n"), self.process.stdin.flush()
        return self

    def line(self):
        return self.process.stdout.readline().split()

    def kill(self):
        self.process.kill(), self.process.wait()
