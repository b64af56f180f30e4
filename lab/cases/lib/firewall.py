"""A proxy in front of a database that one node cannot pass."""
import contextlib

from lib.blackbox import *
from lib.departments import *


class Firewall(SecondAddress):
    """Turns one process's connections away."""

    def __init__(self, port: int) -> None:
        self.barred, self.links = 0, []
        super().__init__(port)

    def bar(self, pid: int) -> None:
        self.barred = pid
        for link in [link for owner, link in self.links if owner == pid]:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        while True:
            near, (_, port) = self.listener.accept()
            sockets = subprocess.run(["ss", "-Htnp", f"sport = :{port}"], capture_output=True, text=True).stdout
            owner = int((re.findall(r"pid=(\d+)", sockets) or [-1])[0])
            self.links.append((owner, near))
            if owner == self.barred:
                near.close()
                continue
            far = socket.create_connection(("127.0.0.1", self.port))
            for pair in ((near, far), (far, near)):
                threading.Thread(target=self._copy, args=pair, daemon=True).start()
