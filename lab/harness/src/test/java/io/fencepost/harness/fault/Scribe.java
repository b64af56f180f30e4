package io.fencepost.harness.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** A program to put under the shim. Each argument is one step, such as "write log 0 text". */
final class Scribe {
  private Scribe() {}

  public static void main(String[] steps) throws IOException, RocksDBException {
    for (String step : steps) {
      take(step.split(" ", -1));
    }
  }

  private static void take(String[] words) throws IOException, RocksDBException {
    Path path = Path.of(words[1]).toAbsolutePath();
    switch (words[0]) {
      case "write" -> {
        try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
          file.write(ByteBuffer.wrap(words[3].getBytes(UTF_8)), Long.parseLong(words[2]));
        }
      }
      case "fill" -> {
        try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
          file.write(ByteBuffer.wrap(words[3].repeat(Integer.parseInt(words[2])).getBytes(UTF_8)));
        }
      }
      case "truncate" -> {
        try (FileChannel file = FileChannel.open(path, WRITE)) {
          file.truncate(Long.parseLong(words[2]));
        }
      }
      case "sync" -> {
        try (FileChannel file = FileChannel.open(path)) {
          file.force(false);
        }
      }
      case "rename" -> Files.move(path, Path.of(words[2]), ATOMIC_MOVE);
      case "link" -> Files.createLink(Path.of(words[2]), path);
      case "rocksdb" -> putSyncedAndUnsynced(path);
      case "free" -> System.out.print(path.toFile().getUsableSpace());
      case "sleep" -> printTimes(Long.parseLong(words[1]));
      default -> throw new IllegalArgumentException(words[0]);
    }
  }

  private static void putSyncedAndUnsynced(Path path) throws RocksDBException {
    RocksDB database = RocksDB.open(new Options().setCreateIfMissing(true), path.toString());
    database.put(new WriteOptions().setSync(true), "synced".getBytes(UTF_8), new byte[1]);
    database.put(new WriteOptions().setSync(false), "unsynced".getBytes(UTF_8), new byte[1]);
  }

  private static void printTimes(long sleepMillis) {
    long endNanos = System.nanoTime() + sleepMillis * 1_000_000;
    while (System.nanoTime() < endNanos) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
    System.out.print(System.currentTimeMillis());
  }
}
