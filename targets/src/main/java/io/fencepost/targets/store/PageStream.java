package io.fencepost.targets.store;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a cursor's items in pages, no faster than the caller reads them. Everything happens on the
 * one reader thread, a page at a time, so that a slow caller holds up no other.
 */
final class PageStream<T extends MessageLite, P> {
  private static final int PAGE_BYTES = 256 << 10;

  private final ServerCallStreamObserver<P> caller;
  private final Executor reader;
  private final Function<List<T>, P> toPage;

  /** Null before the start and after the end. */
  private @Nullable Cursor<T> cursor;

  PageStream(StreamObserver<P> caller, Executor reader, Function<List<T>, P> toPage) {
    this.caller = (ServerCallStreamObserver<P>) caller;
    this.reader = reader;
    this.toPage = toPage;
  }

  /** Must be called before the service's method returns. */
  void start(Supplier<Cursor<T>> open) {
    reader.execute(() -> cursor = open.get());
    caller.setOnCancelHandler(() -> reader.execute(this::end));
    caller.setOnReadyHandler(() -> reader.execute(this::sendIfReady));
  }

  private void sendIfReady() {
    if (cursor == null || !caller.isReady()) {
      return;
    }
    try {
      if (cursor.hasNext()) {
        caller.onNext(nextPage(cursor));
        reader.execute(this::sendIfReady);
      } else {
        end();
        caller.onCompleted();
      }
    } catch (RuntimeException e) {
      end();
      caller.onError(Status.INTERNAL.withDescription(e.getMessage()).asException());
    }
  }

  private P nextPage(Iterator<T> items) {
    List<T> page = new ArrayList<>();
    int bytes = 0;
    while (bytes < PAGE_BYTES && items.hasNext()) {
      T item = items.next();
      page.add(item);
      bytes += item.getSerializedSize();
    }
    return toPage.apply(page);
  }

  private void end() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }
}
