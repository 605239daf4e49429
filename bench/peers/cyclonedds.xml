<!-- For throughput: large datagrams and buffers, and a writer that may run far ahead of its acknowledgements. -->
<CycloneDDS>
  <Domain id="any">
    <General>
      <Interfaces><NetworkInterface address="127.0.0.1"/></Interfaces>
      <AllowMulticast>false</AllowMulticast>
      <MaxMessageSize>65500B</MaxMessageSize>
    </General>
    <Discovery>
      <ParticipantIndex>auto</ParticipantIndex>
      <MaxAutoParticipantIndex>40</MaxAutoParticipantIndex>
      <Peers><Peer address="127.0.0.1"/></Peers>
      <!-- A dead reader holds up its writer until this has passed. -->
      <LeaseDuration>1s</LeaseDuration>
    </Discovery>
    <Internal>
      <SocketReceiveBufferSize max="16MiB"/>
      <Watermarks>
        <WhcHigh>2MB</WhcHigh>
        <WhcHighInit>2MB</WhcHighInit>
        <WhcAdaptive>false</WhcAdaptive>
      </Watermarks>
    </Internal>
  </Domain>
</CycloneDDS>
