package floor;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One of three nodes. It leads the shards whose number is its id modulo three, and follows the
 * others.
 */
public final class Node {
  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((thread, problem) -> die(problem));
    Options options = new Options(arguments);
    int id = options.number("id", 0);
    Path data = Files.createDirectories(Path.of(options.text("data", "data")));
    Log log = new Log(data.resolve("log"));
    List<Shard> shards = new ArrayList<>();
    for (int number = 0; number < options.shards(); number++) {
      Loop loop = new Loop((number % 3 == id ? "leader-" : "follower-") + number);
      shards.add(new Shard(options, number, loop, log));
      loop.listen(options.peerAddress(id, number), shards.get(number).engine);
    }
    for (Shard shard : shards) {
      shard.engine.connect();
    }
    for (Shard shard : shards) {
      shard.loop.listen(options.clientAddress(id, shard.number), shard);
    }
  }

  static void die(Throwable problem) {
    problem.printStackTrace();
    Runtime.getRuntime().halt(1);
  }
}
