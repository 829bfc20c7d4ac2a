package launch

var ListChildren = listChildren
