# Kubernetes

**Problem.** There was no image and no manifest, and a StatefulSet could not scale down and up, since a [name could not be reused](name-reuse.md).

**How a pod learns its zone.**

| Option | Why not |
|---|---|
| One StatefulSet for each zone | The zone is exact on any version. But a new image then rolls all three at once, and a disruption budget does not hold back an update: three of a shard's six replicas could be down |
| An init container that reads its machine's label | It needs a second image, and the right to read all nodes of the Kubernetes cluster |
| **The pod's own label, through the downward API** | Chosen. It needs a feature gate before 1.35. Without it all nodes are in one zone, which the docs make the operator check and `init` says |

A package's documentation named the label `topology.k8s.io/zone`, and the manifest `topology.kubernetes.io/zone`. The API server of 1.34.3 sets the second. Running the real scheduler against nodes without kubelets took 4 s and settled it.

**The flush marker.** Without `hostPath` it is in an `emptyDir`, so a new pod is a reboot. On the volume it would be rolled back together with the data, and prove nothing. The cost is the wait for a pending pod after all were created again, which the docs state with its remedy.

**Testing without a container engine.** The test reads the manifest, and runs the Dockerfile's binary under `chroot` in network and mount namespaces, with a new IP address for each pod and one `hosts` file for DNS.
Go's 5 s cache of that file turned out to be a fair model: `node add` failed for a name that did not resolve yet, as it can behind a resolver's negative cache. The command is meant to fail fast on a wrong address, so the docs say to repeat it.
