# Where the time goes at full size

## The question for separate machines

Does `hurricane-full` run at 200,000 controllers when each of five replicas has 8 cores of its own, and where does the leader's time go in each phase?
One machine cannot answer that. With no fault, one replica of that fleet holds 6.2 GB and the field about 15 GB, and the only machine at hand was shared, at load averages far above its 32 cores.
The smallest set that can is ten machines of 8 cores: five replicas, a client, and four for the field.
