# K148: a regression and two gaps in the fix of K89

**Found by** an independent model-run test of [that fix](k89-proxy-certificates.md).

| How it showed | Cause | Fix |
|---|---|---|
| A running proxy ignored a new CA file, and lost the cluster. 6a4e5e2 did not | The reload checked the proxy's unchanged certificate against the new file, and discarded both | An unchanged certificate is not checked, and the issuer rule follows the credential in use |
| It adopted a certificate without an OU, and every call got 401 | The reload checked no role | It requires one |
| It ran on with a refused certificate if one endpoint was paused | Only its first check, of 4 s, could end it, and the silent endpoint's timeout replaced the alerts | A discovery keeps an alert as its error, and any refusal before the first map ends the proxy |
| The retest: the first case again, if the certificate was renewed at the same time | As above | A certificate may also verify against the CA file in use |
| The retest: after a valid and then an invalid renewal, it used the expired first certificate | Only a handshake read the files | The proxy reads them every second. A Go client still reads them only in a handshake |

**Tests.** `TestProxyReloadsItsCertificateWithoutHandshake`, `TestClientAdoptsCAFileThatLacksItsOwnIssuer`, `TestClientKeepsItsCertificateUntilAValidOneArrives`, `TestProxyWithRefusedCertificateExitsBesideSilentEndpoint`.

**Cost.** None known.
