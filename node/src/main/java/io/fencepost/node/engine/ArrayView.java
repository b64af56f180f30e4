package io.fencepost.node.engine;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Finds the array behind a {@link ByteString}. A read-only buffer would hide it, and then a parser
 * would copy it, and a leader would not know the entries that it has itself proposed.
 */
final class ArrayView extends ByteOutput {
  private ByteBuffer lastPiece = ByteBuffer.allocate(0);

  private ArrayView() {}

  /** Nobody may write to the result. */
  static ByteBuffer of(ByteString bytes) {
    ArrayView view = new ArrayView();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, view);
    } catch (IOException impossible) {
      throw new AssertionError(impossible);
    }
    return view.lastPiece.remaining() == bytes.size()
        ? view.lastPiece
        : bytes.asReadOnlyByteBuffer();
  }

  @Override
  public void writeLazy(byte[] array, int offset, int length) {
    lastPiece = ByteBuffer.wrap(array, offset, length).slice();
  }

  @Override
  public void writeLazy(ByteBuffer buffer) {}

  @Override
  public void write(byte value) {}

  @Override
  public void write(byte[] array, int offset, int length) {}

  @Override
  public void write(ByteBuffer buffer) {}
}
