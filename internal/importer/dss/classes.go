package dss

import (
	"slices"
	"strings"
)

const (
	deliveryProperties = " normamps emergamps faultrate pctperm repair"
	elementProperties  = " basefreq enabled like"
	wireProperties     = "rdc rac runits gmrac gmrunits radius radunits normamps emergamps diam seasons ratings capradius"
	windingProperties  = " xhl xht xlt xscarray thermal n m flrise hsrise %loadloss %noloadloss normhkva emerghkva"
	monitorProperties  = "monitoredobj monitoredterm switchedobj switchedterm"
	inverterProperties = " %pminnovars %pminkvarmax kvarmax kvarmaxabs wattpriority pfpriority"
	dynamicProperties  = " kvdc kp pitol safevoltage safemode dynamiceq dynout controlmode amplimit amplimitgain"
)

// propertiesByClass lists each class's properties in the order that abbreviations and unnamed values rely on.
var propertiesByClass = splitProperties(map[string]string{
	"vsource": "bus1 basekv pu angle frequency phases mvasc3 mvasc1 x1r1 x0r0 isc3 isc1 r1 x1 r0 x0 scantype " +
		"sequence bus2 z1 z0 z2 puz1 puz0 puz2 basemva yearly daily duty model puzideal spectrum" + elementProperties,
	"line": "bus1 bus2 linecode length phases r1 x1 r0 x0 c1 c0 rmatrix xmatrix cmatrix switch rg xg rho geometry " +
		"units spacing wires earthmodel cncables tscables b1 b0 seasons ratings linetype" +
		deliveryProperties + elementProperties,
	"linecode": "nphases r1 x1 r0 x0 c1 c0 units rmatrix xmatrix cmatrix basefreq" + deliveryProperties +
		" kron rg xg rho neutral b1 b0 seasons ratings linetype like",
	"linegeometry": "nconds nphases cond wire x h units normamps emergamps reduce spacing wires cncable tscable " +
		"cncables tscables seasons ratings linetype like",
	"wiredata": wireProperties + " like",
	"cndata":   "k diastrand gmrstrand rstrand epsr inslayer diains diacable " + wireProperties + " like",
	"reactor": "bus1 bus2 phases kvar kv conn rmatrix xmatrix parallel r x rp z1 z2 z0 z rcurve lcurve lmh" +
		deliveryProperties + elementProperties,
	"transformer": "phases windings wdg bus conn kv kva tap %r rneut xneut buses conns kvs kvas taps" +
		windingProperties + " sub maxtap mintap numtaps subname %imag ppm_antifloat %rs bank xfmrcode xrconst " +
		"x12 x13 x23 leadlag wdgcurrents core rdcohms seasons ratings" + deliveryProperties + elementProperties,
	"xfmrcode": "phases windings wdg conn kv kva tap %r rneut xneut conns kvs kvas taps" + windingProperties +
		" maxtap mintap numtaps %imag ppm_antifloat %rs x12 x13 x23 rdcohms seasons ratings like",
	"regcontrol": "transformer winding vreg band ptratio ctprim r x bus delay reversible revvreg revband revr revx " +
		"tapdelay debugtrace maxtapchange inversetime tapwinding vlimit ptphase revthreshold revdelay revneutral " +
		"eventlog remoteptratio tapnum reset ldc_z rev_z cogen" + elementProperties,
	"capacitor": "bus1 bus2 phases kvar kv conn cmatrix cuf r xl harm numsteps states" +
		deliveryProperties + elementProperties,
	"capcontrol": "element terminal capacitor type ptratio ctratio onsetting offsetting delay voltoverride vmax vmin " +
		"delayoff deadtime ctphase ptphase vbus eventlog usermodel userdata pctminkvar reset controlsignal" +
		elementProperties,
	"load": "phases bus1 kv kw pf model yearly daily duty growth conn kvar rneut xneut status class vminpu vmaxpu " +
		"vminnorm vminemerg xfkva allocationfactor kva %mean %stddev cvrwatts cvrvars kwh kwhdays cfactor cvrcurve " +
		"numcust zipv %seriesrl relweight vlowpu puxharm xrharm spectrum" + elementProperties,
	"generator": "phases bus1 kv kw pf kvar model vminpu vmaxpu yearly daily duty dispmode dispvalue conn status " +
		"class vpu maxkvar minkvar pvfactor forceon kva mva xd xdp xdpp h d usermodel userdata shaftmodel shaftdata " +
		"dutystart debugtrace balanced xrdp usefuel fuelkwh %fuel %reserve refuel dynamiceq dynout spectrum" +
		elementProperties,
	"pvsystem": "phases bus1 kv irradiance pmpp %pmpp temperature pf conn kvar kva %cutin %cutout effcurve p-tcurve " +
		"%r %x model vminpu vmaxpu balanced limitcurrent yearly daily duty tyearly tdaily tduty class usermodel " +
		"userdata debugtrace varfollowinverter dutystart" + inverterProperties + dynamicProperties + " spectrum" +
		elementProperties,
	"storage": "phases bus1 kv conn kw kvar pf kva %cutin %cutout effcurve varfollowinverter" + inverterProperties +
		" kwrated %kwrated kwhrated kwhstored %stored %reserve state %discharge %charge %effcharge %effdischarge " +
		"%idlingkw %idlingkvar %r %x model vminpu vmaxpu balanced limitcurrent yearly daily duty dispmode " +
		"dischargetrigger chargetrigger timechargetrig class dynadll dynadata usermodel userdata debugtrace" +
		dynamicProperties + " spectrum" + elementProperties,
	"fuse": monitorProperties + " fusecurve ratedcurrent delay action normal state" + elementProperties,
	"recloser": monitorProperties + " numfast phasefast phasedelayed groundfast grounddelayed phasetrip groundtrip " +
		"phaseinst groundinst reset shots recloseintervals delay action tdphfast tdgrfast tdphdelayed tdgrdelayed " +
		"normal state" + elementProperties,
	"relay": monitorProperties + " type phasecurve groundcurve phasetrip groundtrip tdphase tdground phaseinst " +
		"groundinst reset shots recloseintervals delay overvoltcurve undervoltcurve kvbase 47%pickup 46baseamps " +
		"46%pickup 46isqt variable overtrip undertrip breakertime action z1mag z1ang z0mag z0ang mphase mground " +
		"eventlog debugtrace distreverse normal state" + elementProperties,
	"swtcontrol": "switchedobj switchedterm action lock delay normal state reset" + elementProperties,
})

// unlistedClassProperties are the only ones that an object of any other class keeps.
var unlistedClassProperties = []string{"enabled", "useactual"}

// inertClasses have no effect on a snapshot, unless through a property that the converter refuses.
var inertClasses = strings.Fields("energymeter growthshape linespacing loadshape monitor priceshape sensor spectrum " +
	"tcc_curve tsdata tshape xycurve")

func splitProperties(textByClass map[string]string) map[string][]string {
	namesByClass := map[string][]string{}
	for class, text := range textByClass {
		namesByClass[class] = strings.Fields(text)
	}
	return namesByClass
}

// IsInert reports whether the object cannot change a snapshot's solution.
func (o *Object) IsInert() bool { return slices.Contains(inertClasses, o.Class) }
