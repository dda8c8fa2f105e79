# The peak as transfers, and overloads, on 300 machines

## Question

Do 600,000 reads and 150,000 transfers per second from 200 clients pass a paused node and an 800 ms onset with no failed operation? At what rate does the write p99 of `wallet` double, and does the cluster collapse beyond it?
How many elections does a healthy cluster have, and where does the time go?

One machine cannot answer. Its seven nodes have neither 90,000 sparse connections for the credits, nor the cost per packet and the hosts' pauses of small machines, which cause the elections. 63 nodes on one machine have the cells, but share their CPUs.
