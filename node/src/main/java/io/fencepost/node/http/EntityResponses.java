package io.fencepost.node.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.base.Ascii;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import io.fencepost.node.routing.MadeUpKeys;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.DatabaseDelivery;
import io.fencepost.protocol.DeliveryReport;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.wire.Records;
import java.util.List;
import java.util.Map;

/** Turns the protocol's response into HTTP's. */
public final class EntityResponses {
  private EntityResponses() {}

  /**
   * @param deliveries without databases unless the request has waited for some
   */
  public static AggregatedHttpResponse render(
      Request request, Response response, DeliveryReport deliveries) {
    Map<String, JsonNode> time =
        response.hasLogTimeMs() && MadeUpKeys.isOn(request.getPatch())
            ? Map.of("log_time_ms", LongNode.valueOf(response.getLogTimeMs()))
            : Map.of();
    if (response.hasFailure()) {
      Failure failure = response.getFailure();
      Problem problem =
          failure.getCode() == Code.TOO_OLD && MadeUpKeys.canBeRenewed(request.getPatch())
              ? new Problem(HttpStatus.BAD_REQUEST, Code.TOO_OLD.name(), failure.getDetail())
              : Problem.of(failure);
      return problem.toResponse(time);
    }
    EntityRecord record = recordIn(response);
    boolean lacksARow = record.getUnknownPartsCount() > record.getHiddenPartsCount();
    boolean isDeletion = request.getPatch().getDeletesAll();
    if ((response.hasRecord() || isDeletion) && record.getVersion() == 0 && !lacksARow) {
      return new Problem(HttpStatus.NOT_FOUND, "NOT_FOUND", "The entity was never written.")
          .toResponse();
    }
    ObjectNode body = bodyOf(request, response, record).setAll(time);
    if (deliveries.getDatabasesCount() > 0) {
      putDeliveries(body, deliveries.getDatabasesList());
    }
    ResponseHeadersBuilder headers =
        ResponseHeaders.builder(HttpStatus.OK).contentType(MediaType.JSON);
    if (request.hasPatch() && !request.getPatch().getReturnParts() && !isDeletion) {
      headers.add("preference-applied", "return=minimal");
    }
    putNames(body, "unknown_parts", record.getUnknownPartsList());
    putNames(body, "hidden_parts", record.getHiddenPartsList());
    // Once its row is imported, the whole record may turn out to have the same version.
    if (!lacksARow && body.has("version")) {
      headers.add(HttpHeaderNames.ETAG, "\"" + body.get("version").asLong() + "\"");
    }
    return AggregatedHttpResponse.of(headers.build(), HttpData.ofUtf8(body + "\n"));
  }

  private static EntityRecord recordIn(Response response) {
    return switch (response.getResultCase()) {
      case GRANTED -> response.getGranted().getRecord();
      case SAVED -> Records.in(response.getSaved());
      default -> response.getRecord();
    };
  }

  private static ObjectNode bodyOf(Request request, Response response, EntityRecord record) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    if (response.hasGranted()) {
      Granted granted = response.getGranted();
      body.put("token", granted.getToken()).put("lease_ms", granted.getLeaseMs());
      putRecord(body, record);
    } else if (response.hasRecord() || request.getPatch().getReturnParts()) {
      putRecord(body, record);
    } else if (response.hasSaved()) {
      body.put("version", response.getSaved().getVersion());
    } else if (response.hasRenewed()) {
      body.put("lease_ms", response.getRenewed().getLeaseMs());
    }
    return body;
  }

  private static void putNames(ObjectNode body, String field, List<String> names) {
    if (!names.isEmpty()) {
      names.forEach(body.putArray(field)::add);
    }
  }

  private static void putDeliveries(ObjectNode body, List<DatabaseDelivery> deliveries) {
    body.put(
        "delivered",
        deliveries.stream().allMatch(it -> it.getState() == DatabaseDelivery.State.APPLIED));
    ArrayNode list = body.putArray("deliveries");
    for (DatabaseDelivery each : deliveries) {
      ObjectNode shown =
          list.addObject()
              .put("database", each.getDatabase())
              .put("state", Ascii.toLowerCase(each.getState().name()));
      if (each.getState() == DatabaseDelivery.State.PARKED) {
        shown.put("reason", each.getReason()).put("parked_token", each.getParkedToken());
      }
    }
  }

  private static void putRecord(ObjectNode body, EntityRecord record) {
    ObjectNode values = body.put("version", record.getVersion()).putObject("parts");
    if (record.hasOnly()) {
      record.getOnly().getDatabasesList().forEach(body.putArray(Body.ONLY)::add);
    }
    for (Part part : record.getPartsList()) {
      String json = part.getValue().isEmpty() ? "null" : part.getValue().toStringUtf8();
      values.putRawValue(part.getDatabase(), new RawValue(json));
    }
  }
}
