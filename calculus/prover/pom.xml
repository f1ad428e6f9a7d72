<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>tollgate</groupId>
    <artifactId>tollgate-parent</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tollgate-prover</artifactId>
  <description>Finds the proof for a parsed program</description>

  <dependencies>
    <dependency>
      <groupId>tollgate</groupId>
      <artifactId>tollgate-syntax</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tollgate</groupId>
      <artifactId>tollgate-service-compiler</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tollgate</groupId>
      <artifactId>tollgate-kernel</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hipparchus</groupId>
      <artifactId>hipparchus-optim</artifactId>
      <version>4.0.3</version>
    </dependency>
  </dependencies>
</project>
