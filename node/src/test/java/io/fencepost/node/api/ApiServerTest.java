package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ApiServerTest {
  /** One connection carries hundreds of calls, and each would be logged on its event loop. */
  @Test
  void anAnswerWhoseConnectionHasClosedIsNotLoggedAsABug() {
    Throwable unsent =
        Http2Exception.streamError(
            1, Http2Error.STREAM_CLOSED, "Stream closed before write could take place");
    Throwable reset =
        new IOException("writevAddresses(..) failed with error(-104): Connection reset by peer");

    assertThat(ApiServer.isBug(unsent)).isFalse();
    assertThat(ApiServer.isBug(reset)).isFalse();
    assertThat(ApiServer.isBug(new IOException("Input/output error"))).isTrue();
    assertThat(ApiServer.isBug(new IllegalStateException())).isTrue();
  }
}
