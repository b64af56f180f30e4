package io.fencepost.node.kept;

import io.fencepost.core.state.Trims;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.LogPlaces;
import io.fencepost.protocol.StoredBlock;
import io.fencepost.raft.log.EntryPlace;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** How a block points into the log's files, and how it is read from those. */
final class Pointers {
  private Pointers() {}

  static LogPlaces to(List<EntryPlace> places) {
    List<String> files = new ArrayList<>();
    LogPlaces.Builder pointers = LogPlaces.newBuilder();
    for (EntryPlace place : places) {
      if (!files.contains(place.file())) {
        files.add(place.file());
      }
      pointers
          .addFile(files.indexOf(place.file()))
          .addOffset(place.offset())
          .addLength(place.length())
          .addChecksum(place.checksum());
    }
    return pointers.addAllFiles(files).build();
  }

  /**
   * @param folder of the {@link LogFiles}
   */
  static KeptEntries follow(StoredBlock block, int database, Path folder) throws IOException {
    LogPlaces places = block.getPlaces();
    LogEntry[] logged = new LogEntry[places.getFileCount()];
    for (int number = 0; number < places.getFilesCount(); number++) {
      String name = places.getFiles(number);
      try (RandomAccessFile file = new RandomAccessFile(folder.resolve(name).toFile(), "r")) {
        for (int at = 0, before = -1; at < logged.length; at++) {
          if (places.getFile(at) == number) {
            boolean isSame = before >= 0 && places.getOffset(before) == places.getOffset(at);
            logged[at] = isSame ? logged[before] : read(file, placeOf(places, at));
            before = at;
          }
        }
      }
    }
    return Trims.filledIn(block.getOutline(), database, List.of(logged));
  }

  private static EntryPlace placeOf(LogPlaces places, int at) {
    return new EntryPlace(
        places.getFiles(places.getFile(at)),
        places.getOffset(at),
        places.getLength(at),
        places.getChecksum(at));
  }

  private static LogEntry read(RandomAccessFile file, EntryPlace place) throws IOException {
    byte[] bytes = new byte[place.length()];
    file.seek(place.offset());
    file.readFully(bytes);
    return LogEntry.parseFrom(place.commandIn(ByteBuffer.wrap(bytes)));
  }
}
