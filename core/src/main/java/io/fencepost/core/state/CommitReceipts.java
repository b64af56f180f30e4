package io.fencepost.core.state;

import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.Receipt;
import io.fencepost.protocol.ReceiptRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of commits, many to a row: every commit leaves one, and hardly any is looked for.
 * Commits arrive only roughly in token order, so rows overlap. A row's key is its highest token and
 * then its lowest, so the horizon takes it only when it has passed all of them.
 */
final class CommitReceipts {
  private static final int MAX_UNFILED = 128;

  /** A row's tokens are less than this apart, which bounds how far a look-up has to go. */
  private static final int ROW_SPAN = 512;

  private final Storage storage;
  private final List<Receipt> unfiled;

  CommitReceipts(Storage storage, List<Receipt> unfiled) {
    this.storage = storage;
    this.unfiled = new ArrayList<>(unfiled);
  }

  List<Receipt> unfiled() {
    return List.copyOf(unfiled);
  }

  @Nullable Receipt find(long token) {
    List<Receipt> found = new ArrayList<>(withToken(unfiled, token));
    if (found.isEmpty()) {
      storage.scan(
          Table.RECEIPTS,
          key(token, 0),
          key(token + ROW_SPAN, 0),
          (key, row) ->
              !found.addAll(
                  withToken(Stored.parse(ReceiptRow.parser(), row).getReceiptsList(), token)));
    }
    return found.isEmpty() ? null : found.get(0);
  }

  void add(Receipt receipt) {
    unfiled.add(receipt);
    if (unfiled.size() >= MAX_UNFILED) {
      file();
    }
  }

  void file() {
    unfiled.sort(Comparator.comparingLong(Receipt::getToken));
    for (int from = 0, until = 0; from < unfiled.size(); from = until) {
      long lowest = unfiled.get(from).getToken();
      while (until < unfiled.size() && unfiled.get(until).getToken() - lowest < ROW_SPAN) {
        until++;
      }
      ReceiptRow row = ReceiptRow.newBuilder().addAllReceipts(unfiled.subList(from, until)).build();
      long highest = unfiled.get(until - 1).getToken();
      storage.put(Table.RECEIPTS, key(highest, lowest), row.toByteArray());
    }
    unfiled.clear();
  }

  private static List<Receipt> withToken(List<Receipt> receipts, long token) {
    return receipts.stream().filter(receipt -> receipt.getToken() == token).toList();
  }

  private static byte[] key(long highest, long lowest) {
    return Receipts.prefix(Receipts.BY_TOKEN, highest, Long.BYTES).putLong(lowest).array();
  }
}
