# Transfers on many machines

## The question

Eighteen machines of four cores carried [no more transfers than three](transfer-stages.md#on-separate-machines), and used under half of their cores. What is serial?
One machine of 32 cores cannot say: it fits only eighteen nodes of one core, which share a disk and have no delay between them.
The smallest cluster that answers it has the eighteen, three more to compare with, and a driver for each group.
