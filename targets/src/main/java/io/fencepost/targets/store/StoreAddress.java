package io.fencepost.targets.store;

import com.google.common.net.HostAndPort;

/** Reads the {@code host:port} that names a store. */
final class StoreAddress {
  private StoreAddress() {}

  static HostAndPort parse(String address) {
    String advice = "'" + address + "' is not a store's address. Write it as host:port.";
    HostAndPort parsed;
    try {
      parsed = HostAndPort.fromString(address);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(advice, e);
    }
    if (!parsed.hasPort() || parsed.getHost().isEmpty()) {
      throw new IllegalArgumentException(advice);
    }
    return parsed;
  }
}
