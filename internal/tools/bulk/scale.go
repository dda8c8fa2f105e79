package bulk

import (
	"regexp"
	"slices"
	"strings"
)

var (
	scaleWordPattern = regexp.MustCompile(`^(thousands?|thous|ths|[mb]illions?|lakhs?|lacs|crores?|mn|mln|bn|mio|mrd|tsd|tausend(en)?|millionen|milliard(s|en)?|milliers?|` +
		`millones|millares|milhares|milhões|migliaia|milioni|duizend(en|tallen)?|miljoen(en)?|tusen(tal)?|miljoner|millioner|[tm]kr|tys|tysiącach|тыс|тысячах|млн|млрд|ribuan|jutaan)$`)
	// scaleNotationPattern matches the forms that are no word: '000, x 1,000, and scripts without spaces.
	scaleNotationPattern = regexp.MustCompile(`(?i)(?:^|[^0-9]['’]|^['’]|(?:[(\p{Sc}]|\bin|\b(?-i:[A-Z]{3}))\pZ*)000\b|\b000['’]?s\b|(?:\b(?:in|x|en|of)|[×*(\p{Sc}])\pZ*(?-i:[A-Z]{3}\pZ*)?1[.,'’\pZ]?000s?(?:[^0-9.,\pZ]|\pZ*$|\pZ+(?-i:[A-Z]{3}\b|\p{Sc})|[.,\pZ]000)|\ben miles\b|\bmiles de\b|(?:千|万|萬|億|亿)(?:円|元|美元|ドル)|(?:천|백만|억) ?원`)
	minorUnitPattern     = regexp.MustCompile(`(?i)\b(cents?|pence|centavos|centimes|minor(?: units?|$))\b`)
	wordPattern          = regexp.MustCompile(`\pL+|\p{Sc}|[0-9]+`)
	capitalizedPattern   = regexp.MustCompile(`^\p{Lu}\p{Ll}+$`)
	unitWordPattern      = regexp.MustCompile(`(?i)^(of|euros?|dollars?|pounds?|francs?|franken|yen|yuan|rupees?|pesos?|kr|kronor|kroner|zł|kč|ft|lei|rs|руб|円|元)$`)
	// scaleAffixes state a scale only next to a currency, as in kEUR or $ m.
	scaleAffixes = []string{"k", "K", "m", "M", "mm", "MM", "mn", "bn", "mil", "T"}
)

// findScale returns the part of a title or a label that states another unit than the one in which the amounts are read, or "".
func (o AmountOptions) findScale(text string) string {
	text = strings.ReplaceAll(strings.TrimRight(text, ",;|\t\r\n\" "), "_", " ")
	if unit := minorUnitPattern.FindString(text); unit != "" && o.DecimalPlaces > 0 {
		return unit
	}
	words := slices.Concat([]string{""}, wordPattern.FindAllString(text, -1), []string{""})
	for index := 1; index < len(words)-1; index++ {
		if isScaleWord(words[index-1], words[index], words[index+1]) {
			return words[index]
		}
	}
	return scaleNotationPattern.FindString(text)
}

func isScaleWord(previous, word, next string) bool {
	adjoinsCurrency := isCurrency(previous) || isCurrency(next)
	if scaleWordPattern.MatchString(strings.ToLower(word)) {
		isProperName := capitalizedPattern.MatchString(word) && capitalizedPattern.MatchString(next) && !unitWordPattern.MatchString(next) // Thousand Oaks
		return !isProperName || adjoinsCurrency || strings.EqualFold(previous, "in")
	}
	if strings.EqualFold(previous, "in") || strings.EqualFold(previous, "balance") || strings.EqualFold(previous, "amount") {
		word = strings.ToUpper(word) // a column's name is in lower case
	}
	return slices.ContainsFunc(scaleAffixes, func(affix string) bool {
		afterPrefix, hasPrefix := strings.CutPrefix(word, affix)
		beforeSuffix, hasSuffix := strings.CutSuffix(word, affix)
		return word == affix && adjoinsCurrency || hasPrefix && afterPrefix != "ALL" && isCurrency(afterPrefix) || hasSuffix && affix != "T" && isCurrency(beforeSuffix) // not MALL or USDT
	})
}
