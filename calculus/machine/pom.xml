<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>tollgate</groupId>
    <artifactId>tollgate-parent</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tollgate-machine</artifactId>
  <description>The deterministic metered machine</description>

  <dependencies>
    <dependency>
      <groupId>tollgate</groupId>
      <artifactId>tollgate-kernel</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tollgate</groupId>
      <artifactId>tollgate-crypto</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tollgate</groupId>
      <artifactId>tollgate-prover</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
