"""Shared by the cases about a snapshot's copy that is disturbed."""
import base64
from lib.r_disks import *


def copied_bytes(cluster, node):
    try:
        return sum(map(os.path.getsize, cluster.files(node, "replica/snapshots/temp*/*")))
    except OSError:
        return 0


def begin_a_copy(cluster):
    """Empties a follower's disk. Returns the leader, the other follower and that one, once its copy is under way."""
    cluster.configure(snapshot_bytes=20_000_000)
    leader, other, node = cluster.roles()
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda i: cluster.save(f"patient/{i}", base64.b64encode(os.urandom(750_000)).decode(), leader), range(200)))
    cluster.all_up()
    cluster.kill(node)
    cluster.wipe(node)
    time.sleep(3)
    threading.Thread(target=cluster.start, args=(node,), daemon=True).start()
    deadline = time.time() + 60
    while copied_bytes(cluster, node) < 20_000_000:
        need(time.time() < deadline, "no copy began")
        time.sleep(0.01)
    cluster.early_file = os.open(max(cluster.files(node, "replica/snapshots/temp*/*.blob"), key=os.path.getsize), os.O_RDONLY)
    cluster.copier, cluster.disturbed = node, "control" in sys.argv
    return leader, other, node


def pause(cluster, name, seconds):
    if "control" not in sys.argv:
        cluster.signal(name, signal.SIGSTOP)
        time.sleep(seconds)
        cluster.disturbed |= copied_bytes(cluster, cluster.copier) > 0
        cluster.signal(name, signal.SIGCONT)


def thrown_away(cluster: Disks) -> bool:
    """Whether a file from the start of the copy has been deleted."""
    return os.fstat(cluster.early_file).st_nlink == 0


def expect_one_copy(cluster, leader, node, term, disturbance):
    eventually("the first copy is over", lambda: thrown_away(cluster) or not copied_bytes(cluster, node), 120)
    failed = thrown_away(cluster)
    eventually("the copy ends or fails", lambda: failed or cluster.states().get(node) == "up", 120)
    need(failed or cluster.disturbed, "the copy was over before it was disturbed")
    need(not failed or eventually("a term", lambda: cluster.status(leader)["shards"])[0]["term"] == term, "there was an election, which may end a copy")
    promise(not failed, f"under one leader, in one term, {disturbance} made the copy begin again: its first files were thrown away")
    print("one copy was enough, and it kept what it had before")
