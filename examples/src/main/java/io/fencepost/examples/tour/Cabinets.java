package io.fencepost.examples.tour;

import io.fencepost.client.Fencepost;
import io.fencepost.examples.Dispensary;
import io.fencepost.examples.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Cabinets that ask for one patient's tablets at once, each through a client of its own. */
record Cabinets(String endpoints, int patientId) {
  static final int COUNT = 8;
  static final int ORDERS_EACH = 50;
  static final int MISHAP_AFTER_ORDERS = 100;

  /** Gives the references of the orders that were dispensed. */
  List<String> rush(Runnable mishap) throws InterruptedException, ExecutionException {
    AtomicInteger orders = new AtomicInteger();
    Runnable afterEach =
        () -> {
          if (orders.incrementAndGet() == MISHAP_AFTER_ORDERS) {
            mishap.run();
          }
        };
    List<Callable<List<String>>> cabinets =
        IntStream.rangeClosed(1, COUNT)
            .<Callable<List<String>>>mapToObj(n -> () -> order("cabinet-" + n, afterEach))
            .toList();
    ExecutorService threads = Executors.newFixedThreadPool(COUNT);
    try {
      List<String> dispensed = new ArrayList<>();
      for (Future<List<String>> cabinet : threads.invokeAll(cabinets)) {
        dispensed.addAll(cabinet.get());
      }
      return dispensed;
    } finally {
      threads.shutdown();
    }
  }

  private List<String> order(String cabinet, Runnable afterEach) {
    List<String> dispensed = new ArrayList<>();
    try (Fencepost fencepost = Fencepost.connect(endpoints)) {
      Dispensary dispensary = new Dispensary(fencepost);
      for (int number = 1; number <= ORDERS_EACH; number++) {
        Order order = new Order(cabinet, number, patientId, 1);
        if (isDispensed(dispensary, order)) {
          dispensed.add(order.reference());
          // As if the answer had been lost.
          dispensary.dispense(order);
        }
        afterEach.run();
      }
    }
    return dispensed;
  }

  private static boolean isDispensed(Dispensary dispensary, Order order) {
    try {
      dispensary.dispense(order);
      return true;
    } catch (Dispensary.NotPrescribedException noneLeft) {
      return false;
    }
  }
}
