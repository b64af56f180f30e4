package io.fencepost.harness.raft;

import static java.util.Objects.requireNonNull;

import io.fencepost.harness.timeline.Timeline;
import io.fencepost.raft.log.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A folder in memory that loses, tears and damages whatever a real one may. */
public final class SimulatedDisk implements Disk {
  /** Smaller than a real one, so that small batches tear too. */
  private static final int SECTOR_BYTES = 64;

  private final Timeline timeline;
  private final Map<String, Content> names = new TreeMap<>();

  /** The names as they were synced, and after each change since. A power cut keeps any of them. */
  private final List<Map<String, Content>> namings = new ArrayList<>(List.of(Map.of()));

  private int syncs;
  private int changesUntilFailure = Integer.MAX_VALUE;

  public SimulatedDisk(Timeline timeline) {
    this.timeline = timeline;
  }

  /** That many more changes work. The next one does part of its job, and fails. */
  public void failAfter(int changes) {
    changesUntilFailure = changes;
  }

  public int syncs() {
    return syncs;
  }

  long bytes() {
    return names.values().stream().mapToLong(content -> content.size).sum();
  }

  public void mend() {
    changesUntilFailure = Integer.MAX_VALUE;
  }

  public void cutPower() {
    Map<String, Content> kept = timeline.pick(namings);
    names.clear();
    names.putAll(kept);
    names.values().forEach(Content::cutPower);
    settleNames();
  }

  /** As a snapshot of the volume is: what a power cut would leave now. */
  public SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(timeline);
    timeline.pick(namings).forEach((name, content) -> copy.names.put(name, content.copy()));
    copy.settleNames();
    copy.cutPower();
    return copy;
  }

  /**
   * Flips a bit in a segment, cuts it short or deletes it. None is harmed twice, since a log cannot
   * notice damage to both copies of its last batch.
   */
  public void rot() {
    List<String> whole =
        list().stream().filter(name -> name.endsWith(".segment") && !content(name).rotten).toList();
    if (whole.isEmpty()) {
      return;
    }
    String name = timeline.pick(whole);
    Content content = content(name);
    content.rotten = true;
    int at = (int) timeline.between(0, Math.max(0, content.writtenEnd - 1));
    if (timeline.chance(0.1)) {
      names.remove(name);
      settleNames();
    } else if (timeline.chance(0.2)) {
      content.cutShort(at);
    } else if (at < content.size) {
      content.flip(at, 1 << timeline.between(0, 7));
    }
  }

  @Override
  public List<String> list() {
    return List.copyOf(names.keySet());
  }

  @Override
  public File open(String name) throws IOException {
    if (!names.containsKey(name)) {
      change(() -> names.put(name, new Content()));
    }
    return new OpenFile(content(name));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Content content = names.get(from);
    if (content == null) {
      throw new IOException("There is no " + from);
    }
    change(
        () -> {
          names.remove(from);
          names.put(to, content);
          content.writtenEnd = 0;
        });
  }

  @Override
  public void delete(String name) throws IOException {
    change(() -> names.remove(name));
  }

  @Override
  public void syncFolder() throws IOException {
    failIfDue(() -> {});
    syncs++;
    settleNames();
  }

  private Content content(String name) {
    return requireNonNull(names.get(name), name);
  }

  private void change(Runnable change) throws IOException {
    failIfDue(() -> {});
    change.run();
    namings.add(new TreeMap<>(names));
  }

  private void settleNames() {
    namings.clear();
    namings.add(new TreeMap<>(names));
  }

  private void failIfDue(Runnable partly) throws IOException {
    if (changesUntilFailure != Integer.MAX_VALUE && changesUntilFailure-- <= 0) {
      partly.run();
      throw new IOException("The disk has failed");
    }
  }

  private final class OpenFile implements File {
    private final Content content;

    OpenFile(Content content) {
      this.content = content;
    }

    @Override
    public long size() {
      return content.size;
    }

    @Override
    public void read(long offset, ByteBuffer into) {
      if (offset < content.size) {
        into.put(
            content.cached, (int) offset, Math.min(into.remaining(), content.size - (int) offset));
      }
    }

    @Override
    public void write(long offset, ByteBuffer from) throws IOException {
      failIfDue(
          () -> content.write((int) offset, from, (int) timeline.between(0, from.remaining())));
      content.write((int) offset, from, from.remaining());
    }

    /** As in Linux, a failed sync may leave bytes in the cache that no later one will write. */
    @Override
    public void sync() throws IOException {
      failIfDue(() -> content.persist(timeline.oneOf(0, 50, 100) / 100.0));
      syncs++;
      content.persist(1);
      content.durableSize = content.size;
    }

    @Override
    public void close() {}
  }

  private final class Content {
    private final BitSet dirty = new BitSet();
    private byte[] cached = new byte[0];
    private byte[] durable = new byte[0];
    private int size;
    private int durableSize;
    private int writtenEnd;
    private boolean rotten;

    void write(int offset, ByteBuffer from, int length) {
      int end = offset + length;
      if (end > cached.length) {
        cached = Arrays.copyOf(cached, (2 * end / SECTOR_BYTES + 1) * SECTOR_BYTES);
        durable = Arrays.copyOf(durable, cached.length);
      }
      from.get(cached, offset, length);
      dirty.set(offset / SECTOR_BYTES, (end + SECTOR_BYTES - 1) / SECTOR_BYTES);
      size = Math.max(size, end);
      writtenEnd = Math.max(writtenEnd, end);
    }

    void persist(double share) {
      for (int sector = dirty.nextSetBit(0); sector >= 0; sector = dirty.nextSetBit(sector + 1)) {
        if (share == 1 || timeline.chance(share)) {
          int at = sector * SECTOR_BYTES;
          System.arraycopy(cached, at, durable, at, SECTOR_BYTES);
        }
      }
      dirty.clear();
    }

    void cutPower() {
      persist(timeline.oneOf(0, 50, 90, 100) / 100.0);
      cached = durable.clone();
      cutShort(timeline.chance(0.5) ? size : (int) timeline.between(durableSize, size));
      durableSize = size;
    }

    void cutShort(int length) {
      size = Math.min(size, length);
      durableSize = Math.min(durableSize, size);
      Arrays.fill(cached, size, cached.length, (byte) 0);
      Arrays.fill(durable, size, durable.length, (byte) 0);
    }

    void flip(int at, int bit) {
      cached[at] ^= (byte) bit;
      durable[at] ^= (byte) bit;
    }

    Content copy() {
      Content copy = new Content();
      copy.dirty.or(dirty);
      copy.cached = cached.clone();
      copy.durable = durable.clone();
      copy.size = size;
      copy.durableSize = durableSize;
      copy.writtenEnd = writtenEnd;
      copy.rotten = rotten;
      return copy;
    }
  }
}
