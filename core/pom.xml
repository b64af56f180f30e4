<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.fencepost</groupId>
    <artifactId>fencepost</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>fencepost-core</artifactId>
  <description>The rules: locks, tokens, records, receipts and queues. No threads, clock, disk or network.</description>

  <dependencies>
    <dependency>
      <groupId>io.fencepost</groupId>
      <artifactId>fencepost-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabric8</groupId>
      <artifactId>zjsonpatch</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
  </dependencies>
</project>
