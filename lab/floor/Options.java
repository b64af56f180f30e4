package floor;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/** Arguments of the form name=value. The README lists them. */
final class Options {
  private final Map<String, String> values = new HashMap<>();

  Options(String[] arguments) {
    for (String argument : arguments) {
      String[] pair = argument.split("=", 2);
      values.put(pair[0], pair[1]);
    }
  }

  String text(String name, String fallback) {
    return values.getOrDefault(name, fallback);
  }

  int number(String name, int fallback) {
    return Integer.parseInt(text(name, Integer.toString(fallback)));
  }

  int shards() {
    return number("shards", 3);
  }

  int entities() {
    return number("entities", 1_000_000);
  }

  InetSocketAddress clientAddress(int node, int shard) {
    String[] address =
        text("nodes", "127.0.0.1:9100,127.0.0.1:9200,127.0.0.1:9300").split(",")[node].split(":");
    return new InetSocketAddress(address[0], Integer.parseInt(address[1]) + shard);
  }

  InetSocketAddress peerAddress(int node, int shard) {
    return clientAddress(node, 50 + shard);
  }
}
