package io.fencepost.harness.cluster;

import io.fencepost.protocol.tls.HttpTls;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One node or stand-in store of a local cluster, as of its latest start.
 *
 * @param pid 0 before the first start
 * @param startTicks when the kernel started that process, which tells it from a later one that was
 *     given the same pid
 * @param address host:port of a node's API, or of a store
 * @param replicationAddress null for a store
 */
public record ClusterProcess(
    String name,
    long pid,
    long startTicks,
    String address,
    @Nullable String replicationAddress,
    Path data,
    Path log) {

  public boolean isNode() {
    return replicationAddress != null;
  }

  public String url() {
    return HttpTls.urlOf(address);
  }

  ClusterProcess startedAs(long newPid, long newStartTicks) {
    return new ClusterProcess(name, newPid, newStartTicks, address, replicationAddress, data, log);
  }
}
