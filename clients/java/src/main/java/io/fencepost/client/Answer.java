package io.fencepost.client;

import org.jspecify.annotations.Nullable;

/**
 * What a caller is to be told, once it is certain that the record which its function saw was the
 * latest at some moment during its call.
 */
record Answer(UpdateOperation caller, Result result, @Nullable Throwable thrown) {
  void report() {
    if (thrown == null) {
      caller.succeed(result);
    } else {
      caller.fail(thrown);
    }
  }
}
