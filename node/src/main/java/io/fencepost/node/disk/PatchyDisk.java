package io.fencepost.node.disk;

import io.fencepost.node.base.BadSectors;
import io.fencepost.raft.log.DamagedLogException;
import io.fencepost.raft.log.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives zeros for sectors that cannot be read. The log then treats them as any other damage: it
 * mends a last batch, and otherwise loses only the replicas whose records lay there.
 */
record PatchyDisk(Disk real, BooleanSupplier works) implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(PatchyDisk.class);
  private static final int SECTOR_BYTES = 4096;

  @Override
  public List<String> list() throws IOException {
    return real.list();
  }

  @Override
  public Disk.File open(String name) throws IOException {
    return new PatchyFile(name, real.open(name));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    real.rename(from, to);
  }

  @Override
  public void delete(String name) throws IOException {
    real.delete(name);
  }

  @Override
  public void deleteGently(String name) throws IOException {
    real.deleteGently(name);
  }

  @Override
  public boolean isShared(String name) throws IOException {
    return real.isShared(name);
  }

  @Override
  public void syncFolder() throws IOException {
    real.syncFolder();
  }

  private final class PatchyFile implements Disk.File {
    private final String name;
    private final Disk.File file;
    private long firstBadSector = -1;
    private long lastBadSector = -1;

    PatchyFile(String name, Disk.File file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public void read(long offset, ByteBuffer into) throws IOException {
      int start = into.position();
      try {
        file.read(offset, into);
      } catch (IOException somewhere) {
        readBySectors(offset, into.position(start));
      }
    }

    private void readBySectors(long offset, ByteBuffer into) throws IOException {
      long end = Math.min(file.size(), offset + into.remaining());
      for (long at = offset; at < end; ) {
        long from = at;
        int bytes = (int) Math.min(end - at, SECTOR_BYTES - at % SECTOR_BYTES);
        ByteBuffer sector = into.slice(into.position(), bytes);
        if (BadSectors.areMetBy(() -> file.read(from, sector.clear()), works)) {
          lose(at / SECTOR_BYTES);
          sector.clear().put(new byte[bytes]);
        }
        into.position(into.position() + bytes);
        at += bytes;
      }
    }

    /** Two gaps could take a batch and its copy, and the log would then pass for a shorter one. */
    private synchronized void lose(long sector) throws DamagedLogException {
      if (firstBadSector < 0) {
        LOG.warn("The log's file {} cannot be read at byte {}", name, sector * SECTOR_BYTES);
        firstBadSector = sector;
      } else if (sector < firstBadSector - 1 || sector > lastBadSector + 1) {
        throw new DamagedLogException(name + " cannot be read in several places");
      }
      firstBadSector = Math.min(firstBadSector, sector);
      lastBadSector = Math.max(lastBadSector, sector);
    }

    @Override
    public long size() throws IOException {
      return file.size();
    }

    @Override
    public void write(long offset, ByteBuffer from) throws IOException {
      file.write(offset, from);
    }

    @Override
    public void send(long offset, int bytes) throws IOException {
      file.send(offset, bytes);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
