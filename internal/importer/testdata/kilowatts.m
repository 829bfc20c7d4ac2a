function mpc = kilowatts
% Two slack buses, a tie and a capacitor, in kW and ohms.
mpc.version = '2';
mpc.baseMVA = 10;
mpc.bus = [
	1	3	0	0	0	0	1	1	0	11	1	1	1;
	2	3	0	0	0	0	1	1	0	11	1	1	1;
	10	1	800	300	0	0	1	1	0	11	1	1.1	0.9;
	11	1	400	100	0	0.121	1	1	0	11	1	1.1	0.9;
	20	1	-50	0	0	0	1	1	0	11	1	1.1	0.9;
];
mpc.gen = [
	1	0	0	10	-10	1.02	100	1	10	0;
	2	0	0	10	-10	1	100	1	10	0;
];
mpc.branch = [
	1	10	0.5	0.4	0	5	0	0	0	0	1	-360	360;
	11	10	0.3	0.2	0	0	0	0	0	0	1	-360	360;
	2	20	0.5	0.4	0	0	0	0	0	0	1	-360	360;
	11	20	0.6	0.6	0	0	0	0	0	0	0	-360	360;
];
[PQ, PV, REF, NONE, BUS_I, BUS_TYPE, PD, QD, GS, BS, BUS_AREA, VM, ...
    VA, BASE_KV] = idx_bus;
[F_BUS, T_BUS, BR_R, BR_X] = idx_brch;
Vbase = mpc.bus(1, BASE_KV) * 1e3;
Sbase = mpc.baseMVA * 1e6;
mpc.branch(:, [BR_R BR_X]) = mpc.branch(:, [BR_R BR_X]) / (Vbase^2 / Sbase);
mpc.bus(:, [PD, QD]) = mpc.bus(:, [PD, QD]) / 1e3;
