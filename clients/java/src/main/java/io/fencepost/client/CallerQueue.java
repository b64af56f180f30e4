package io.fencepost.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The callers of one line, in order. One that is {@linkplain Operation#isShortOfTime short of time}
 * when it comes to the front lets all others go first.
 */
final class CallerQueue {
  private final Deque<UpdateOperation> inOrder = new ArrayDeque<>(2);
  private final Deque<UpdateOperation> shortOfTime = new ArrayDeque<>(0);

  boolean isEmpty() {
    return size() == 0;
  }

  int size() {
    return inOrder.size() + shortOfTime.size();
  }

  void addFirst(UpdateOperation caller) {
    inOrder.addFirst(caller);
  }

  void addLast(UpdateOperation caller) {
    inOrder.addLast(caller);
  }

  boolean remove(UpdateOperation caller) {
    return shortOfTime.remove(caller) || inOrder.remove(caller);
  }

  UpdateOperation next() {
    return front().getFirst();
  }

  UpdateOperation removeNext() {
    return front().removeFirst();
  }

  List<UpdateOperation> removeAll() {
    List<UpdateOperation> all = new ArrayList<>(shortOfTime);
    all.addAll(inOrder);
    shortOfTime.clear();
    inOrder.clear();
    return all;
  }

  /** Of the next caller and the newest, since calls mostly have the same timeout. */
  long longest(ToLongFunction<UpdateOperation> nanos) {
    Deque<UpdateOperation> front = front();
    return Math.max(nanos.applyAsLong(front.getFirst()), nanos.applyAsLong(front.getLast()));
  }

  private Deque<UpdateOperation> front() {
    while (!inOrder.isEmpty() && inOrder.getFirst().isShortOfTime()) {
      shortOfTime.addLast(inOrder.removeFirst());
    }
    return inOrder.isEmpty() ? shortOfTime : inOrder;
  }
}
